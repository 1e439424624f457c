package outbox

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// An errand may be of any age: it may have lain in a paused regional's socket, or be a deposed owner's repeat. No service can be
// asked to tell, and a request can't be taken back. So the regional first hears from its shard's voters, whose frames show any
// change of the catalog, and then from the group, that the attempt is still open.

const (
	// mostToEndpoint bounds a regional's requests in flight. Retries get half of them.
	mostToEndpoint = 256
	// wantedFor is how long a group's word holds, from when it was asked.
	wantedFor = time.Second
)

// errands are those under way, by endpoint, and by ticket and sender. A request's key stands for a sender that isn't named.
type errands map[string]map[string]*errand

type errand struct {
	key   string
	retry bool
	calls []*route.Call // the latest of each entry
}

// SendOut serves a group's request at the regional that owns a shard.
func (o *Outbox) SendOut(shard *core.Replica, c *route.Call, e *route.Errand) {
	if refusal := o.checkErrand(e); refusal != nil {
		o.Router.Answer(c, refusal)
		return
	}
	name, ticket := outbound.CutTicket(e.Endpoint)
	if o.errands[name] == nil {
		o.errands[name] = map[string]*errand{}
	}
	inFlight, sender := o.errands[name], string(ticket)+cmp.Or(string(e.From), e.Request.Key)
	running := inFlight[sender]
	if running == nil && placesTaken(inFlight, e.Retry) >= o.Part(mostToEndpoint) || running != nil && running.key != e.Request.Key {
		o.Router.Answer(c, tooMany(e))
		return
	}
	o.Router.Answer(c, &route.Answer{Outcome: route.Pending, Node: o.Self, Wait: outbound.Timeout})
	if running != nil {
		running.calls = append(slices.DeleteFunc(running.calls, func(old *route.Call) bool { return old.Entry == c.Entry }), c)
		return
	}
	inFlight[sender] = &errand{e.Request.Key, e.Retry, []*route.Call{c}}
	o.runErrand(shard, e, func(a *route.Answer) {
		for _, c := range inFlight[sender].calls {
			o.Router.Answer(c, new(*a))
		}
		delete(inFlight, sender)
	})
}

// placesTaken counts as deliveries.roomAt does.
func placesTaken(inFlight map[string]*errand, forRetry bool) int {
	taken := len(inFlight)
	if forRetry {
		for _, e := range inFlight {
			if e.retry {
				taken++
			}
		}
	}
	return taken
}

// checkErrand gives the answer to one that the catalog doesn't let go.
func (o *Outbox) checkErrand(e *route.Errand) *route.Answer {
	table := o.Catalog.Endpoints()
	_, named := table.Endpoints[e.Name()]
	switch {
	case o.Outbound == nil:
		return route.NotNow(call.NoQuorum, "%s is no regional", o.Links.Name(o.Self))
	case e.From != "" && (e.From.System() || invoke.CheckName(e.From.Public()) != nil): // an edge may have been stolen
		return route.Refusal(call.BadRequest, "%.80q can make no request", e.From)
	case (o.Links.CatalogVersion() < e.Catalog || o.Catalog.MayLackBarrier(0)) && !mutant.On("a request leaves by a regional that is behind"):
		o.Catalog.Refresh(nil)
		return route.NotNow(call.Timeout, "%s has yet to hear the latest of endpoints and restores", o.Links.Name(o.Self))
	case e.Catalog < max(o.Catalog.EndpointsVersion(), o.Catalog.Barrier()) && !mutant.On("a request leaves for an owner that is behind"):
		// The change may have undone this request, or mended earlier ones that must go first.
		return route.Refusal(call.Stale, "the request's sender has yet to hear the latest of endpoints and restores")
	case !o.Time.Known():
		return route.NotNow(call.Timeout, "%s doesn't know the time, by which requests are signed", o.Links.Name(o.Self))
	case !named:
		return unsent(fmt.Sprintf("there is no endpoint %q: `tagalong endpoints set` names one", e.Name()))
	case table.Held(o.Catalog.Barrier()) && !mutant.On("a request leaves a restored cluster"):
		return unsent("requests are held since a restore: `tagalong endpoints release` lets them go")
	}
	return nil
}

func (o *Outbox) runErrand(shard *core.Replica, e *route.Errand, answer func(*route.Answer)) {
	o.confirmErrand(shard, e, func(refusal *route.Answer) {
		if refusal = cmp.Or(refusal, o.checkErrand(e)); refusal != nil {
			answer(refusal)
			return
		}
		to := o.Catalog.Endpoints().Endpoints[e.Name()]
		request, date := wire.Encode(&e.Request), o.Time.Latest() // since this machine's own may be wrong
		o.AtHub(func() {
			o.Outbound.Send(to.Sealed, request, date, func(response []byte) {
				o.Post(func() {
					if response == nil {
						answer(tooMany(e))
					} else {
						answer(&route.Answer{Result: response})
					}
				})
			})
		})
	})
}

func (o *Outbox) confirmErrand(shard *core.Replica, e *route.Errand, done func(refusal *route.Answer)) {
	shard.Read(core.Linearizable, func(ok bool) {
		switch {
		case !ok:
			done(route.NotNow(call.NoQuorum, "%s can't tell whether it has the latest of endpoints and restores", o.Links.Name(o.Self)))
		case e.From == "" || mutant.On("a request leaves without its group's word"):
			done(nil)
		default:
			o.askSender(e, wantedFor, done)
		}
	})
}

// askSender asks what a receiver does before it forgets a sender. A conflict says that the attempt is still open.
// A late answer is asked for again. If this node had stalled, the next is prompt. If the group is slow, it needs all the time that a call has.
func (o *Outbox) askSender(e *route.Errand, within time.Duration, done func(refusal *route.Answer)) {
	endpoint, asked := state.GroupOf(call.Group{Function: outbound.Function, Name: e.Endpoint}), o.Now()
	o.Router.Send(recalling(e.From, endpoint, e.Attempt), route.Options{MustExist: true}, func(a *route.Answer) {
		switch open := a.Err != nil && a.Err.Code == call.Conflict; {
		case open && o.Now()-asked <= within:
			done(nil)
		case open && within == wantedFor && !mutant.On("a slow group never confirms its request"):
			o.askSender(e, call.DefaultTimeout, done)
		default:
			done(route.Refusal(call.Stale, "%q has not confirmed its request", e.From))
		}
	})
}

func tooMany(e *route.Errand) *route.Answer {
	return route.Refusal(call.Overloaded, "too many requests to %q are under way", e.Name())
}

func unsent(cause string) *route.Answer {
	return &route.Answer{Result: wire.Encode(&outbound.Response{Failure: cause, Unsent: true})}
}
