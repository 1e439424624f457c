package outbox

import (
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// mostToEndpoint bounds a regional's requests in flight. The others wait for their groups' next wakes.
const mostToEndpoint = 256

// errands are the calls whose requests are in flight, by endpoint and key.
type errands map[string]map[string]*route.Call

// SendOut serves a group's request at a regional.
func (o *Outbox) SendOut(c *route.Call, e *route.Errand) {
	table := o.Catalog.Endpoints()
	to, named := table.Endpoints[e.Endpoint]
	switch {
	case o.Outbound == nil:
		o.Router.Answer(c, route.NotNow(call.NoQuorum, "%s is no regional", o.Links.Name(o.Self)))
	case o.Links.CatalogVersion() < e.Catalog && !mutant.On("a request leaves by a regional that is behind"):
		o.Catalog.Refresh(nil)
		o.Router.Answer(c, route.NotNow(call.Timeout, "%s has yet to hear the latest of endpoints and restores", o.Links.Name(o.Self)))
	case !named:
		o.refuseErrand(c, fmt.Sprintf("there is no endpoint %q: `tagalong endpoints set` names one", e.Endpoint))
	case table.Held(o.Catalog.Barrier()) && !mutant.On("a request leaves a restored cluster"):
		o.refuseErrand(c, "requests are held since a restore: `tagalong endpoints release` lets them go")
	default:
		o.runErrand(c, e, to)
	}
}

func (o *Outbox) runErrand(c *route.Call, e *route.Errand, to outbound.Endpoint) {
	if o.errands[e.Endpoint] == nil {
		o.errands[e.Endpoint] = map[string]*route.Call{}
	}
	inFlight, key := o.errands[e.Endpoint], e.Request.Key
	repeats := inFlight[key] != nil
	if !repeats && len(inFlight) >= o.Part(mostToEndpoint) {
		o.Router.Answer(c, route.Refusal(call.Overloaded, "too many requests to %q are under way", e.Endpoint))
		return
	}
	o.Router.Answer(c, &route.Answer{Outcome: route.Pending, Node: o.Self, Wait: outbound.Timeout})
	if inFlight[key] = c; repeats { // it may be a new owner's, so it gets the answer
		return
	}
	o.Outside(func() {
		o.Outbound.Send(to.Sealed, wire.Encode(&e.Request), func(response []byte) {
			o.Router.Answer(inFlight[key], &route.Answer{Result: response})
			delete(inFlight, key)
		})
	})
}

func (o *Outbox) refuseErrand(c *route.Call, cause string) {
	o.Router.Answer(c, &route.Answer{Result: wire.Encode(&outbound.Response{Failure: cause, Unsent: true})})
}
