package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// wantsFence reports whether a call has come to settle a write, whatever its method is now. A read's answer would pass for a fence.
func (s *Server) wantsFence(c *route.Call) bool {
	return c.Order.GivenUp && c.MayWrite && (c.Order.CallOff || s.wasWrite(c))
}

func (s *Server) wasWrite(c *route.Call) bool {
	return s.Invoker.WasWrite(c.Group.Public(), c.Method, c.Caller)
}

// checkRepeat answers a request that has run before, or is too old to run.
func (s *Server) checkRepeat(g *group, c *route.Call, method string, argument []byte) verdict {
	if c.ID == "" || mutant.On("request IDs are ignored") {
		return goOn
	}
	record, err := g.Header.Requests.Admit(g.Keys(), c.ID, state.Digest(method, argument), c.Player())
	if record == nil && err == nil {
		return goOn
	}
	if record != nil {
		s.storeStops(g, c)
	}
	a := s.answer(g)
	if record != nil {
		invoke.Repeat(a, record)
	}
	a.Err = err
	s.replyFromRecords(g, c, a)
	return stop
}

// admitOnce is admit for an operator's write, whose record names no method.
func (s *Server) admitOnce(g *group, c *route.Call) verdict {
	if v := s.admit(g, c, changeKeys); v == stop {
		return stop
	}
	return s.checkRepeat(g, c, "", nil)
}

// checkOrder answers a write that its client's order forbids to run. One that was given up is left to the caller.
func (s *Server) checkOrder(g *group, c *route.Call, job *invoke.Job) verdict {
	outdated := g.Header.CheckWideFence(g.Keys(), c.ID, c.Player(), &c.Order, &c.Causal.Past)
	if len(c.Order.Stops) == call.MaxStops {
		outdated = call.Errorf(call.OutOfTurn, "its client may have more IDs to stop: send it again with those")
	}
	switch err := g.Header.Requests.CheckOrder(g.Keys(), c.ID, c.Player(), &c.Order); {
	case err != nil && err.Code == call.OutOfTurn:
		s.Router.Answer(c, &route.Answer{Err: err})
	case err != nil:
		a := s.answer(g)
		a.Err = refusalOf(c, err)
		s.replyFromRecords(g, c, a)
	case outdated != nil:
		s.storeStops(g, c)
		a := s.answer(g)
		a.Err = outdated
		s.replyFromRecords(g, c, a)
	case c.Order.GivenUp && !job.Write && !s.wasWrite(c): // a mere reader may store nothing
		s.Router.Answer(c, route.Refusal(call.NoQuorum, "no version that the owner knows lets this caller write with %q", c.Method))
	default:
		return goOn
	}
	return stop
}

func givenUp() *call.Error { return call.Errorf(call.Timeout, "the write was given up before it ran") }

// fence refuses a call for good, so that the next of its client can run. Observed is as in a function.Outcome.
func (s *Server) fence(g *group, c *route.Call, err *call.Error, observed int64) {
	d, now := g.admitted(changeKeys), s.Time.Now().UnixMilli()
	if observed != 0 {
		d.Reach(observed, now)
	}
	d.Forget(now)
	d.Fence(c.ID, c.Player(), &c.Order, err)
	if !c.Order.CallOff && g.Header.Level == call.Causal && s.mayHaveSheets(g) { // a write that is called off may still be saved
		d.NoteFence(c.ID, s.VersionOf(g.Group), s.Invoker.LatestID())
		if c.Player() != "" && s.wasWrite(c) {
			d.NoteUnportable(c.Method, s.VersionOf(g.Group))
		}
	}
	s.commit(g, c, d, func(a *route.Answer) { a.Err = refusalOf(c, err) })
}

// addStops puts a write's Stops into a draft.
func (s *Server) addStops(d draft, c *route.Call) {
	if len(c.Order.Stops) > 0 && !mutant.On("a write stops nothing") {
		d.Stop(c.Order.Stops, c.Player(), s.Time.Now().UnixMilli())
		c.Path |= call.Stopped
	}
}

// storeStops is for a write that doesn't run now.
func (s *Server) storeStops(g *group, c *route.Call) {
	if len(c.Order.Stops) > 0 {
		d := g.admitted(changeKeys)
		s.addStops(d, c)
		s.write(g, d, nil)
	}
}

// refusalOf is nil for a call that was given up: the fence is what it came for.
func refusalOf(c *route.Call, err *call.Error) *call.Error {
	if c.Order.GivenUp {
		return nil
	}
	return err
}
