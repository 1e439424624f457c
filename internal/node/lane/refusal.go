package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// refuse answers a call that the present code doesn't take. If earlier code may have taken it as a write, its group is asked first:
// a repeat gets its first result, and a call that was given up is fenced off. The caller learns nothing else of the group.
func (l *Lane) refuse(req *call.Request, token session.Token, began time.Duration, refusal *call.Error, done func(call.Reply)) {
	mayBeRepeat := req.ID != "" && (!req.FreshID || req.Order.GivenUp) && !req.Watch && !req.ReadOnly
	if !mayBeRepeat || !byTheCode(refusal) || !l.Invoker.WasWrite(req.Group, req.Method, req.Caller) {
		done(call.Reply{Err: refusal})
		return
	}
	c := &route.Call{
		Group: state.GroupOf(req.Group), Method: req.Method, Argument: req.Argument, ID: state.ParseRequestID(req.ID),
		Caller: req.Caller, FunctionVersion: l.catalog.Current(req.Group.Function).Version, Causal: route.Causal{Past: token.Past},
		Credential: req.Credential,
	}
	if req.Order.GivenUp {
		c.Order = state.ParseOrder(&req.Order)
		c.Order.Stops = nil // a write that can run will bring them
	}
	givenUp := req.Order.GivenUp
	options := route.Options{Timeout: max(began+req.Timeout-l.Now(), 1), Route: token.Route, Writes: true, MustExist: true, Eviction: req.Eviction}
	l.askOwner(req, c, options, func(a *route.Answer) {
		if a.Err != nil && byTheCode(a.Err) && !a.Err.MaybeApplied || a.Err == nil && givenUp && a.Saved == 0 {
			*a = route.Answer{Err: refusal}
		}
	}, done)
}

func byTheCode(err *call.Error) bool { return err.Code == call.NotFound || err.Code == call.Forbidden }
