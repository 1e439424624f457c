package outbox

import (
	"fmt"
	"slices"
	"time"

	"tagalong/guest/entry/outward"
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// An HTTP request is a message whose receiver is an endpoint. A regional sends it: the owner of its sender's shard of the directory,
// which spreads the work, and lets the router find another if that one fails. journal/decisions/messages-and-backups/outbound-requests.md has the reasons.

// awaitsResponses reports whether a request must wait for earlier responses to run, since its own would be stored whether or not the group has room.
func awaitsResponses(g *Group, l *state.OutboxMessage) bool {
	return l.To.Endpoint() && l.Reply != "" && g.Header.Bytes > call.MaxGroupBytes*3/4 && state.QueueExceeds(g.Keys(), g.Group, call.MaxGroupBytes/8) &&
		!mutant.On("requests leave while responses pile up")
}

// requestAlone begins attempts at one endpoint's tickets, from the first. One that is overdue needs no place, since it won't leave.
// Retries are the oldest, and may all hang, so they get only half the places. It passes over up to most of them, and gives how many.
func (o *Outbox) requestAlone(g *Group, first state.Group, most int) (passed int) {
	endpoint, open, retries := first.Common(), 0, 0
	sameEndpoint := func(to state.Group) bool { return to != endpoint && to.Common() == endpoint }
	for _, to := range g.delivering {
		if sameEndpoint(to) {
			if open++; state.NextAttempt(g.Keys(), to).Repeats() {
				retries++
			}
		}
	}
	for to := first; sameEndpoint(to) && open < 2*state.MostAlone; to = state.NextReceiver(g.Keys(), to) {
		if slices.Contains(g.delivering, to) {
			continue
		}
		overdue := o.timeLeft(to) <= 0
		if !overdue && (open >= state.MostAlone || !o.placeFor(g, want{to: endpoint})) {
			break
		}
		switch batch := state.NextBatch(g.Keys(), to); {
		case batch == nil:
		case !overdue && awaitsResponses(g, batch[0].OutboxMessage):
			return passed
		case !overdue && batch[0].Repeats() && (retries >= state.MostAlone/2 && !mutant.On("retries take all of an endpoint's places") || !o.placeFor(g, want{endpoint, true})):
			if passed++; passed == most {
				g.lastReceiver = to // where the search goes on
				return passed
			}
		default:
			if open++; batch[0].Repeats() {
				retries++
			}
			o.attempt(g, batch)
		}
	}
	return passed
}

// timeLeft is how long an attempt may take. A node that doesn't know the time gives up no request.
func (o *Outbox) timeLeft(to state.Group) time.Duration {
	const most = outbound.Timeout + call.DefaultTimeout
	deadline := to.Ticket().Deadline()
	if deadline == 0 || !o.Time.Known() || mutant.On("a request outlasts its deadline") {
		return most
	}
	return min(time.UnixMilli(deadline).Sub(o.Time.Now()), most)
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
	context, reply, left := errand.Request.Context, attempt.OutboxMessage.Reply, o.timeLeft(p.to)
	if left <= 0 {
		p.giveUp(context)
		return
	}
	if errand.Request.Context = nil; mutant.On("a request's key is its attempt's") {
		errand.Request.Key += fmt.Sprint("/", attempt.Number)
	}
	c := &route.Call{Group: directory.Parent(p.from), Op: route.Request, Argument: wire.Encode(&errand)}
	o.Router.Send(c, route.Options{Create: call.Strict, Timeout: left}, func(a *route.Answer) {
		var r outbound.Response
		switch {
		case a.Err != nil && mutant.On("a request counts as sent unanswered"):
			p.finish(new(state.Progress))
		case a.Err != nil && o.timeLeft(p.to) <= 0:
			p.giveUp(context)
		case a.Err != nil || wire.Decode(a.Result, &r) != nil:
			p.finish(nil)
		case r.Failure != "":
			p.bounce(state.Bounce{Cause: r.Failure, Version: version, Missing: r.Unsent, Overran: r.TimedOut})
		case !outward.Final(int(r.Status), reply != "") || r.Status == statusConflict && p.mayMeetItself(a):
			p.bounce(state.Bounce{Cause: outbound.Answered(int(r.Status)), Version: version, Wait: r.RetryAfter.Milliseconds()})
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

// giveUp ends a request as a response would, so its function hears of it once.
func (p *posting) giveUp(context []byte) {
	l := p.batch[0].OutboxMessage
	if p.givenUp = outward.Unanswered; l.Failure != nil {
		p.givenUp = l.Failure.Cause
	}
	if l.Reply != "" && !mutant.On("a request is given up untold") {
		p.reply(l.Reply, outward.GivenUp(p.givenUp, context))
	}
	p.finish(new(state.Progress))
}

// errandFor leaves the request to be filled in.
func (o *Outbox) errandFor(p *posting) route.Errand {
	return route.Errand{
		Endpoint: p.to.Public().Name, Catalog: max(o.Links.CatalogVersion(), p.barrier.Version), From: p.from, Attempt: p.batch[0].Number,
		Retry: p.retry && o.Links.Version() >= version.Fifth,
	}
}
