package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// callOffElsewhere has a write called off under another method, while a site that is cut off has run it, or before it arrives.
func callOffElsewhere(s *stage.Stage, ranAtSite bool) {
	g, gem := call.Group{Function: "inventory", Name: "called-off"}, sim.Argument{Item: "gem", N: 1}
	s.AddNamed(g, call.Causal)
	s.Groups, s.Records = s.Groups[:len(s.Groups)-1], s.Records[:len(s.Records)-1]
	list := func(at *sim.Machine) string {
		return string(s.CallAt(at, call.Request{Group: g, Method: "list", Argument: []byte("{}")}).Result)
	}
	s.Write(g, "grant", gem)
	for range 20 {
		list(s.C)
		list(s.D)
		s.Pass(100 * ms)
	}
	spend, before := s.NewID(), list(s.D)
	attempt := func() { s.Unrecorded(s.C, g, "spend", gem, spend, call.Order{Nonce: 1}) }
	wantCallOff := func(want call.Code) {
		if code := s.Unrecorded(s.D, g, "grant", gem, spend, call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: true}); code != want {
			s.Failf("the call-off gets %q, not %q", code, want)
		}
	}
	if ranAtSite {
		back := s.Isolate(s.C)
		attempt()
		wantCallOff(call.SessionBehind)
		back()
		s.Pass(2 * time.Second)
		wantCallOff(call.Conflict)
		return
	}
	wantCallOff("")
	attempt()
	if s.Pass(3 * time.Second); list(s.D) != before {
		s.Failf("the group holds %s, and held %s before the call-off", list(s.D), before)
	}
}

// settleUnderARead has a write given up under a method that a deploy has made a read, and then lets its first attempt arrive.
func settleUnderARead(callOff bool) func(*stage.Stage) {
	return func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("kv", sim.FrozenRelease))
		if s.Pass(time.Second); s.G.Level != call.Strict {
			s.MustServeLocally(s.G, s.C)
		}
		id := s.NewID()
		if code := s.Unrecorded(s.C, s.G.Group, "add", sim.Argument{}, id, call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: callOff}); code != "" {
			s.Failf("the call that was given up gets %q", code)
		}
		if s.Unrecorded(s.C, s.G.Group, "put", sim.Argument{Key: "late", Value: new("write")}, id, call.Order{Nonce: 1}) == "" {
			s.Failf("the write has run after it was settled")
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a strict write is called off under a method that has become a read", Kind: stage.Strict, Play: settleUnderARead(true)},
	stage.Story{Name: "a bounded write is called off under a method that has become a read", Kind: stage.Bounded, Play: settleUnderARead(true)},
	stage.Story{Name: "a causal write is called off under a method that has become a read", Kind: stage.Causal, Play: settleUnderARead(true)},
	stage.Story{Name: "a causal write is given up when its method has become a read", Kind: stage.Causal, Play: settleUnderARead(false)},
	stage.Story{Name: "a call-off under a method that has always been a read settles nothing", Kind: stage.Strict, Play: func(s *stage.Stage) {
		if code := s.Unrecorded(s.C, s.G.Group, "dump", sim.Argument{}, s.NewID(), call.Order{Nonce: 1, Firm: true, GivenUp: true, CallOff: true}); code != call.NoQuorum {
			s.Failf("the call-off gets %q", code)
		}
	}},
	stage.Story{Name: "a causal write is called off before it arrives", Kind: inventory, Play: func(s *stage.Stage) { callOffElsewhere(s, false) }},
)
