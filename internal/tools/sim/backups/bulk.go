package backups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// loadAt has several entries bear one new group at once, in bulk. Each then reads what it finds.
func loadAt(s *stage.Stage, entries ...*sim.Machine) {
	s.G = s.AddGroup(s.G.Function, s.G.Level)
	for _, entry := range entries {
		stage.Loader(s.World).Attempt(s.Put(), entry, 10*time.Second, func(call.Reply) {})
	}
	s.Pass(2 * time.Second)
	for _, entry := range entries {
		s.Do(entry, s.Dump())
	}
}

var _ = Stories.Tell(stage.Story{Name: "several entries bear one group in one batch", Kind: stage.Strict, Play: func(s *stage.Stage) {
	for range 4 {
		loadAt(s, s.Owner, s.A, s.C, s.D)
	}
}, Catches: []string{"batch overlooks its own writes"}},

	stage.Story{Name: "the regionals restart in turn under a bulk load", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, name := range []string{"r1", "r2", "r3"} {
			s.After(s.UpTo(400*ms), func() { s.Restart(s.ByName[name]) })
			loadAt(s, s.Owner, s.C)
			s.Await(sim.ProgressWithin, s.Weakness)
		}
	}},

	stage.Story{Name: "no relayed request arrives, and then no answer", Kind: stage.Strict, Play: func(s *stage.Stage) {
		for _, kind := range []wire.Kind{wire.Consultation, wire.Consulted} {
			lift := s.Drop(stage.Anyone, stage.Anyone, kind)
			s.G = s.AddGroup(s.G.Function, s.G.Level)
			stage.Loader(s.World).Must(s.Put(), s.C, sim.ProgressWithin)
			lift()
		}
	}})
