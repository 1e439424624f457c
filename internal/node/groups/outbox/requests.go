package outbox

import (
	"fmt"

	"tagalong/guest/entry/outward"
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// An HTTP request is a message whose receiver is an endpoint. A regional sends it: the owner of its sender's shard of the directory,
// which spreads the work, and lets the router find another if that one fails. journal/decisions/messages-and-backups/outbound-requests.md has the reasons.

// awaitsResponses reports whether a request must wait for earlier responses to run, since its own would be stored whether or not the group has room.
func awaitsResponses(g *Group, l *state.OutboxMessage) bool {
	return l.To.Endpoint() && l.Reply != "" && g.Header.Bytes > call.MaxGroupBytes*3/4 && state.QueueExceeds(g.Keys(), g.Group, call.MaxGroupBytes/8) &&
		!mutant.On("requests leave while responses pile up")
}

// request is post for a message to an endpoint.
func (o *Outbox) request(p *posting) {
	attempt, version := p.batch[0], o.VersionOf(p.to)
	errand := o.errandFor(p)
	switch {
	case wire.Decode(attempt.OutboxMessage.Argument, &errand.Request) != nil:
		p.bounce(state.Bounce{Cause: "the request is malformed", Version: version})
		return
	case attempt.Passes && attempt.Version < version: // the change may have mended the earlier ones
		p.bounce(state.Bounce{Version: version})
		return
	}
	context, reply := errand.Request.Context, attempt.OutboxMessage.Reply
	if errand.Request.Context = nil; mutant.On("a request's key is its attempt's") {
		errand.Request.Key += fmt.Sprint("/", attempt.Number)
	}
	c := &route.Call{Group: directory.Parent(p.from), Op: route.Request, Argument: wire.Encode(&errand)}
	o.Router.Send(c, route.Options{Create: call.Strict, Timeout: outbound.Timeout + call.DefaultTimeout}, func(a *route.Answer) {
		var r outbound.Response
		switch {
		case a.Err != nil && mutant.On("a request counts as sent unanswered"):
			p.finish(new(state.Progress))
		case a.Err != nil || wire.Decode(a.Result, &r) != nil:
			p.finish(nil)
		case r.Failure != "":
			p.bounce(state.Bounce{Cause: r.Failure, Version: version, Missing: r.Unsent, Overran: r.TimedOut})
		case !outward.Final(int(r.Status), reply != ""):
			p.bounce(state.Bounce{Cause: fmt.Sprintf("the endpoint answered %d", r.Status), Version: version, Wait: r.RetryAfter.Milliseconds()})
		default:
			if reply != "" {
				p.reply(reply, outward.Response(int(r.Status), r.Body, r.Truncated, context))
			}
			if mutant.On("a request outlasts its response") && attempt.Number == attempt.OutboxMessage.Number {
				p.bounce(state.Bounce{Cause: "it stays", Version: version})
				return
			}
			p.finish(new(state.Progress))
		}
	})
}

// errandFor leaves the request to be filled in.
func (o *Outbox) errandFor(p *posting) route.Errand {
	return route.Errand{Endpoint: p.to.Public().Name, Catalog: max(o.Links.CatalogVersion(), p.barrier.Version), From: p.from, Attempt: p.batch[0].Number}
}
