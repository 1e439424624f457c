package sim

import (
	"time"

	"tagalong/internal/call"
)

// callOffElsewhere has a write called off under another method, while a site that is cut off has run it, or before it arrives.
func callOffElsewhere(s *stage, ranAtSite bool) {
	g, gem := call.Group{Function: "inventory", Name: "called-off"}, argument{Item: "gem", N: 1}
	s.addNamed(g, call.Causal)
	s.groups, s.records = s.groups[:len(s.groups)-1], s.records[:len(s.records)-1]
	list := func(at *machine) string {
		return string(s.callAt(at, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Result)
	}
	s.write(g, "grant", gem)
	for range 20 {
		list(s.c)
		list(s.d)
		s.pass(100 * ms)
	}
	spend, before := s.newID(), list(s.d)
	attempt := func() { s.unrecorded(s.c, g, "spend", gem, spend, call.Order{Nonce: 1}) }
	wantCallOff := func(want call.Code) {
		if code := s.unrecorded(s.d, g, "grant", gem, spend, call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: true}); code != want {
			s.failf("the call-off gets %q, not %q", code, want)
		}
	}
	if ranAtSite {
		back := s.isolate(s.c)
		attempt()
		wantCallOff(call.SessionBehind)
		back()
		s.pass(2 * time.Second)
		wantCallOff(call.Conflict)
		return
	}
	wantCallOff("")
	attempt()
	if s.pass(3 * time.Second); list(s.d) != before {
		s.failf("the group holds %s, and held %s before the call-off", list(s.d), before)
	}
}

// settleUnderARead has a write given up under a method that a deploy has made a read, and then lets its first attempt arrive.
func settleUnderARead(callOff bool) func(*stage) {
	return func(s *stage) {
		s.demand("deploy", deployment("kv", frozenRelease))
		if s.pass(time.Second); s.g.level != call.Strict {
			s.mustServeLocally(s.g, s.c)
		}
		id := s.newID()
		if code := s.unrecorded(s.c, s.g.Group, "add", argument{}, id, call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: callOff}); code != "" {
			s.failf("the call that was given up gets %q", code)
		}
		if s.unrecorded(s.c, s.g.Group, "put", argument{Key: "late", Value: new("write")}, id, call.Order{Nonce: 1}) == "" {
			s.failf("the write has run after it was settled")
		}
	}
}

var _ = movesStories.tell(
	story{"a strict write is called off under a method that has become a read", strict, settleUnderARead(true), nil},
	story{"a bounded write is called off under a method that has become a read", bounded, settleUnderARead(true), nil},
	story{"a causal write is called off under a method that has become a read", causal, settleUnderARead(true), nil},
	story{"a causal write is given up when its method has become a read", causal, settleUnderARead(false), nil},
	story{"a call-off under a method that has always been a read settles nothing", strict, func(s *stage) {
		if code := s.unrecorded(s.c, s.g.Group, "dump", argument{}, s.newID(), call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: true}); code != call.NoQuorum {
			s.failf("the call-off gets %q", code)
		}
	}, nil},
	story{"a causal write is called off before it arrives", inventory, func(s *stage) { callOffElsewhere(s, false) }, nil},
)
