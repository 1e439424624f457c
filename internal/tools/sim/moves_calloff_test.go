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

var _ = movesStories.tell(
	story{"a causal write is called off while a cut-off site holds it", inventory, func(s *stage) { callOffElsewhere(s, true) }, nil},
	story{"a causal write is called off before it arrives", inventory, func(s *stage) { callOffElsewhere(s, false) }, nil},
)
