package sim

import "tagalong/internal/call"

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

func callOffInCaseOfStrict(s *stage) {
	g := s.ungradedInventory(call.Causal)
	for range 20 {
		s.callAt(s.c, call.Request{Group: g, Method: "list", Argument: []byte("{}")})
		s.pass(100 * ms)
	}
	defer s.isolate(s.c)()
	for _, entry := range []*machine{s.c, s.d} {
		if code := s.unrecorded(entry, g, "grant", argument{}, s.newID(), call.Order{Nonce: 2, GivenUp: true, CallOff: true}); code != "" {
			s.failf("the call-off at %s gets %q", entry.Name, code)
		}
	}
}

var _ = movesStories.tell(
	story{"a strict write arrives after its repeat was refused", inventory, failRepeat(call.Strict, call.Order{Nonce: 2}, call.FunctionError), []string{"write passes a wide fence"}},
	story{"a bounded write arrives after its firm repeat was refused", inventory, failRepeat(call.Bounded, call.Order{Nonce: 2, Firm: true}, call.FunctionError), nil},
	story{"a strict write arrives after its repeat was called off", inventory, failRepeat(call.Strict, call.Order{Nonce: 2, GivenUp: true, CallOff: true}, ""), nil},
	story{"a causal write arrives after its repeat was called off", inventory, failRepeat(call.Causal, call.Order{Nonce: 2, Firm: true, GivenUp: true, CallOff: true}, ""), nil},
	story{"a call-off that is not firm waits for no causal site", inventory, callOffInCaseOfStrict, nil},
)
