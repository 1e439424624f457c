package sim

import (
	"tagalong/internal/call"
)

// failRepeat has the repeat of a spend fail, and the gem granted. Only then does the attempt of the client before arrive.
func failRepeat(level call.Level, repeat call.Order, want call.Code) func(*stage) {
	return func(s *stage) {
		g, gem := s.ungradedInventory(level), argument{Item: "gem", N: 1}
		id, before := s.newID(), s.callAt(s.c, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Session
		spend := func(order call.Order, session string, want call.Code) string {
			reply := s.callAt(s.c, call.Request{Group: g, Method: "spend", Argument: encode(gem), ID: id, Order: order, Session: session})
			if reply.Err == nil && want != "" || reply.Err != nil && reply.Err.Code != want {
				s.failf("the attempt with %+v ends with %v, not with %q", order, reply.Err, want)
			}
			return reply.Session
		}
		spend(repeat, before, want)
		s.write(g, "grant", gem)
		spend(call.Order{Nonce: 1}, before, call.OutOfTurn)
		told := spend(call.Order{Nonce: 3}, "", call.OutOfTurn)
		spend(call.Order{Nonce: 3}, told, "") // a client that still wants it
	}
}

func (s *stage) ungradedInventory(level call.Level) call.Group {
	g := call.Group{Function: "inventory", Name: "repeated"}
	s.addNamed(g, level)
	s.groups, s.records = s.groups[:len(s.groups)-1], s.records[:len(s.records)-1]
	s.write(g, "grant", argument{Item: "coin", N: 1})
	return g
}

// stopRepeat has a client whose repeat reached no owner go on with a grant, which may itself be a repeat.
func stopRepeat(level call.Level, byName, repeated bool) func(*stage) {
	return func(s *stage) {
		g, gem := s.ungradedInventory(level), encode(argument{Item: "gem", N: 1})
		id, before := s.newID(), s.callAt(s.c, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Session
		grant := call.Request{Group: g, Method: "grant", Argument: gem, ID: s.newID(), Order: call.Order{Nonce: 2}}
		if repeated {
			s.callAt(s.d, grant)
		}
		if grant.Order.Stops = []string{call.AnyID}; byName {
			grant.Order.Stops = []string{s.newID(), id}
		}
		granted := s.callAt(s.d, grant)
		if granted.Saved != call.SavedYes || granted.Path&call.Stopped == 0 {
			s.failf("the grant ends with %+v", granted)
		}
		spend := call.Request{Group: g, Method: "spend", Argument: gem, ID: id, Order: call.Order{Nonce: 1}, Session: before}
		late := s.callAt(s.c, spend)
		if late.Err == nil || late.Err.Code != call.OutOfTurn {
			s.failf("the delayed attempt ends with %v", late.Err)
		}
		other := call.Request{Group: g, Method: "grant", Argument: gem, ID: s.newID(), Order: call.Order{Nonce: 1}, Session: granted.Session}
		if byName {
			other.Session = ""
		}
		if reply := s.callAt(s.d, other); reply.Err != nil {
			s.failf("a later write ends with %v", reply.Err)
		}
		spend.Session = late.Session
		if reply := s.callAt(s.c, spend); reply.Err != nil {
			s.failf("a client that still wants the write gets %v", reply.Err)
		}
	}
}

func stopManyRepeats(s *stage) {
	g, gem := s.ungradedInventory(call.Strict), argument{Item: "gem", N: 1}
	grant := call.Request{Group: g, Method: "grant", Argument: encode(gem), ID: s.newID(), Order: call.Order{Nonce: 2}}
	for range call.MaxStops {
		grant.Order.Stops = append(grant.Order.Stops, s.newID())
	}
	if reply := s.callAt(s.d, grant); reply.Err == nil || reply.Err.Code != call.OutOfTurn || reply.Path&call.Stopped == 0 {
		s.failf("a write with a full list of stops ends with %+v", reply)
	}
	if code := s.unrecorded(s.c, g, "grant", gem, grant.Order.Stops[0], call.Order{Nonce: 1}); code != call.OutOfTurn {
		s.failf("the delayed attempt gets %q", code)
	}
	if code := s.unrecorded(s.c, g, "grant", gem, s.newID(), call.Order{Nonce: 1}); code != "" {
		s.failf("another server's write gets %q", code)
	}
}

var _ = movesStories.tell(
	story{"a strict write arrives after its repeat was refused", inventory, failRepeat(call.Strict, call.Order{Nonce: 2}, call.FunctionError), []string{"write passes a wide fence"}},
	story{"a bounded write arrives after its firm repeat was refused", inventory, failRepeat(call.Bounded, call.Order{Nonce: 2, Firm: true}, call.FunctionError), nil},
	story{"a strict write arrives after its repeat was called off", inventory, failRepeat(call.Strict, call.Order{Nonce: 2, GivenUp: true, CallOff: true}, ""), nil},
	story{"a causal write arrives after its repeat was called off", inventory, failRepeat(call.Causal, call.Order{Nonce: 2, Firm: true, GivenUp: true, CallOff: true}, ""), nil},
	story{"a strict write arrives after the next one has stopped it", inventory, stopRepeat(call.Strict, true, false), []string{"a write stops nothing"}},
	story{"a causal write arrives after the next one has stopped it", inventory, stopRepeat(call.Causal, true, false), nil},
	story{"a bounded write arrives after the next one has stopped all", inventory, stopRepeat(call.Bounded, false, false), nil},
	story{"a causal write arrives after a repeat has stopped all", inventory, stopRepeat(call.Causal, false, true), nil},
	story{"a write arrives after the next one has stopped it among many", inventory, stopManyRepeats, nil},
)
