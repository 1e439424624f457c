package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// mustReadAt demands that one call is answered by the node that it enters at.
func mustReadAt(g stage.Aside, m *sim.Machine) { g.MustRun(m, "count", `{"key":"n"}`, 1, m) }

var _ = Stories.Tell(
	stage.Story{Name: "a read is forwarded as a cut begins", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Pass(time.Second)
		s.MustWork(g.CallWith("", s.Owner, "open", `{"n":1,"lat":1000}`, "").Err)
		s.Pass(700 * ms)
		s.Isolate(s.C, s.D)
		s.Pass(350 * ms)
		peek(g, "", s.C) // only the owner may say that the key has ended, until the site knows that it has lost that
	}, Catches: []string{"a forwarded call never comes back"}},

	stage.Story{Name: "nodes that have only refused or watched a causal group are cut off", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt()
		watch := stage.Invoking(g.Group, "count", `{"key":"n"}`, "")
		watch.Watch = true
		if s.CallAt(s.C, watch).Err != nil || s.CallAt(s.D, stage.Invoking(g.Group, "balk", `{}`, "")).Err.Code != call.FunctionError {
			s.Failf("the calls go wrong")
		}
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.Isolate(s.D)
		mustReadAt(g, s.C)
		mustReadAt(g, s.D)
	}},

	stage.Story{Name: "a cut-off site is not called for three minutes", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		s.Isolate(s.C)
		s.Pass(3 * time.Second)
		s.Sleep(3 * time.Minute)
		mustReadAt(g, s.C)
	}},
)
