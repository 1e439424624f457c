package moves

import (
	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// failRepeat has the repeat of a spend fail, and the gem granted. Only then does the attempt of the client before arrive.
func failRepeat(level call.Level, repeat call.Order, want call.Code) func(*stage.Stage) {
	return func(s *stage.Stage) {
		g, gem := ungradedInventory(s, level), sim.Argument{Item: "gem", N: 1}
		id, before := s.NewID(), s.CallAt(s.C, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Session
		spend := func(order call.Order, session string, want call.Code) string {
			reply := s.CallAt(s.C, call.Request{Group: g, Method: "spend", Argument: sim.Encode(gem), ID: id, Order: order, Session: session})
			if reply.Err == nil && want != "" || reply.Err != nil && reply.Err.Code != want {
				s.Failf("the attempt with %+v ends with %v, not with %q", order, reply.Err, want)
			}
			return reply.Session
		}
		spend(repeat, before, want)
		s.Write(g, "grant", gem)
		spend(call.Order{Nonce: 1}, before, call.OutOfTurn)
		told := spend(call.Order{Nonce: 3}, "", call.OutOfTurn)
		spend(call.Order{Nonce: 3}, told, "") // a client that still wants it
	}
}

func ungradedInventory(s *stage.Stage, level call.Level) call.Group {
	g := call.Group{Function: "inventory", Name: "repeated"}
	s.AddNamed(g, level)
	s.Groups, s.Records = s.Groups[:len(s.Groups)-1], s.Records[:len(s.Records)-1]
	s.Write(g, "grant", sim.Argument{Item: "coin", N: 1})
	return g
}

// stopRepeat has a client whose repeat reached no owner go on with a grant, which may itself be a repeat.
func stopRepeat(level call.Level, byName, repeated bool) func(*stage.Stage) {
	return func(s *stage.Stage) {
		g, gem := ungradedInventory(s, level), sim.Encode(sim.Argument{Item: "gem", N: 1})
		id, before := s.NewID(), s.CallAt(s.C, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Session
		grant := call.Request{Group: g, Method: "grant", Argument: gem, ID: s.NewID(), Order: call.Order{Nonce: 2}}
		if repeated {
			s.CallAt(s.D, grant)
		}
		if grant.Order.Stops = []string{call.AnyID}; byName {
			grant.Order.Stops = []string{s.NewID(), id}
		}
		granted := s.CallAt(s.D, grant)
		if granted.Saved != call.SavedYes || granted.Path&call.Stopped == 0 {
			s.Failf("the grant ends with %+v", granted)
		}
		spend := call.Request{Group: g, Method: "spend", Argument: gem, ID: id, Order: call.Order{Nonce: 1}, Session: before}
		late := s.CallAt(s.C, spend)
		if late.Err == nil || late.Err.Code != call.OutOfTurn {
			s.Failf("the delayed attempt ends with %v", late.Err)
		}
		other := call.Request{Group: g, Method: "grant", Argument: gem, ID: s.NewID(), Order: call.Order{Nonce: 1}, Session: granted.Session}
		if byName {
			other.Session = ""
		}
		if reply := s.CallAt(s.D, other); reply.Err != nil {
			s.Failf("a later write ends with %v", reply.Err)
		}
		spend.Session = late.Session
		if reply := s.CallAt(s.C, spend); reply.Err != nil {
			s.Failf("a client that still wants the write gets %v", reply.Err)
		}
	}
}

func stopManyRepeats(s *stage.Stage) {
	g, gem := ungradedInventory(s, call.Strict), sim.Argument{Item: "gem", N: 1}
	grant := call.Request{Group: g, Method: "grant", Argument: sim.Encode(gem), ID: s.NewID(), Order: call.Order{Nonce: 2}}
	for range call.MaxStops {
		grant.Order.Stops = append(grant.Order.Stops, s.NewID())
	}
	if reply := s.CallAt(s.D, grant); reply.Err == nil || reply.Err.Code != call.OutOfTurn || reply.Path&call.Stopped == 0 {
		s.Failf("a write with a full list of stops ends with %+v", reply)
	}
	if code := s.Unrecorded(s.C, g, "grant", gem, grant.Order.Stops[0], call.Order{Nonce: 1}); code != call.OutOfTurn {
		s.Failf("the delayed attempt gets %q", code)
	}
	if code := s.Unrecorded(s.C, g, "grant", gem, s.NewID(), call.Order{Nonce: 1}); code != "" {
		s.Failf("another server's write gets %q", code)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a strict write arrives after its repeat was refused", Kind: inventory, Play: failRepeat(call.Strict, call.Order{Nonce: 2}, call.FunctionError), Catches: []string{"write passes a wide fence"}},
	stage.Story{Name: "a bounded write arrives after its firm repeat was refused", Kind: inventory, Play: failRepeat(call.Bounded, call.Order{Nonce: 2, Firm: true}, call.FunctionError)},
	stage.Story{Name: "a strict write arrives after its repeat was called off", Kind: inventory, Play: failRepeat(call.Strict, call.Order{Nonce: 2, GivenUp: true, CallOff: true}, "")},
	stage.Story{Name: "a causal write arrives after its repeat was called off", Kind: inventory, Play: failRepeat(call.Causal, call.Order{Nonce: 2, Firm: true, GivenUp: true, CallOff: true}, "")},
	stage.Story{Name: "a strict write arrives after the next one has stopped it", Kind: inventory, Play: stopRepeat(call.Strict, true, false), Catches: []string{"a write stops nothing"}},
	stage.Story{Name: "a causal write arrives after the next one has stopped it", Kind: inventory, Play: stopRepeat(call.Causal, true, false)},
	stage.Story{Name: "a bounded write arrives after the next one has stopped all", Kind: inventory, Play: stopRepeat(call.Bounded, false, false)},
	stage.Story{Name: "a causal write arrives after a repeat has stopped all", Kind: inventory, Play: stopRepeat(call.Causal, false, true)},
	stage.Story{Name: "a write arrives after the next one has stopped it among many", Kind: inventory, Play: stopManyRepeats},
)
