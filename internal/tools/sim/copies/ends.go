package copies

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func peek(g stage.Aside, session string, at *sim.Machine) (reply call.Reply, alive bool) {
	reply = g.CallWith(session, at, "peek", `{}`, "")
	g.MustWork(reply.Err)
	return reply, !strings.Contains(string(reply.Result), `"value":""`)
}

// seesKeyAgain has a session see a key end at a node whose clock is a little ahead, and then read at others.
func seesKeyAgain(s *stage.Stage, ahead *sim.Machine, meanwhile func(), others ...*sim.Machine) bool {
	g := s.AsideAt(s.C, s.D)
	s.SetClock(ahead, 500*ms)
	defer s.SetClock(ahead, 0)
	seen := g.CallWith("", s.Owner, "open", `{"n":1,"lat":5000}`, "")
	s.Pass(time.Second)
	meanwhile()
	for alive := true; alive; seen, alive = peek(g, seen.Session, ahead) {
		s.Pass(5 * ms)
	}
	for _, m := range others {
		if _, alive := peek(g, seen.Session, m); alive {
			return true
		}
	}
	return false
}

func keepsKeyEnded(ahead func(*stage.Stage) *sim.Machine) func(*stage.Stage) {
	return func(s *stage.Stage) {
		s.SlowCalls, s.SlowTime = sim.Pick(s.Rand, 0, 0.5), 5*ms
		if seesKeyAgain(s, ahead(s), func() {}, s.D, s.Owner) {
			s.Failf("a session has seen a key again after its end")
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a session sees a key end at a site whose clock is ahead", Kind: stage.Causal, Play: keepsKeyEnded(func(s *stage.Stage) *sim.Machine { return s.C }),
		Catches: []string{"a site ends a key by its own clock"}},
	stage.Story{Name: "a session sees a key end at an owner whose clock is ahead", Kind: stage.Causal, Play: keepsKeyEnded(func(s *stage.Stage) *sim.Machine { return s.Owner }),
		Catches: []string{"a causal owner ends a key by its clock alone"}},
	stage.Story{Name: "a session sees a key end at a cut-off site whose clock is ahead", Kind: stage.Causal, Play: func(s *stage.Stage) {
		if seesKeyAgain(s, s.C, func() { s.Isolate(s.C) }, s.D, s.Owner) {
			s.Failf("a session has seen a key again after its end")
		}
	}, Catches: []string{"a token's time is ignored"}},
	stage.Story{Name: "a session sees a key end at one cut-off site, and goes to another", Kind: stage.Causal, Play: func(s *stage.Stage) {
		if seesKeyAgain(s, s.C, func() { s.Isolate(s.C, s.D) }, s.D) {
			s.Failf("a session has seen a key again after its end")
		}
	}},

	stage.Story{Name: "a cut-off site is paused for some seconds, while a key ends", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.MustWork(g.CallWith("", s.C, "open", `{"n":1,"lat":5000}`, "").Err)
		s.Isolate(s.C)
		s.Pass(3 * time.Second)
		resume := s.C.Pause()
		s.Pass(sim.Between(s.Rand, 9*time.Second, 50*time.Second))
		resume()
		s.Pass(3 * time.Second)
		if _, alive := peek(g, "", s.C); alive {
			s.Failf("the key has outlived the pause")
		}
	}, Catches: []string{"a short pause stops a cut-off site"}},
)
