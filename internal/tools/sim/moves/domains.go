package moves

import (
	"slices"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// mustOutlive demands that, once all looks well, groups are served and born and the root is changed without some machines.
func mustOutlive(s *stage.Stage, entry *sim.Machine, lost ...*sim.Machine) {
	s.Pass(time.Second)
	s.Await(sim.RepairWithin, s.Weakness)
	s.Isolate(lost...)
	s.Pass(time.Second)
	if err := s.Command(entry, sim.Deployment("score", 0)); err != nil {
		s.Failf("a deploy fails: %v", err)
	}
	s.AddNamed(s.NameInShardOf(s.G), s.G.Level)
	for _, s.G = range slices.Clone(s.Groups) {
		s.MustWriteAt(entry, sim.FailOverWithin)
	}
	s.Heal()
}

var _ = Stories.Tell(
	stage.Story{Name: "a regional is moved to another's domain", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1, r2 := s.ByName["r1"], s.ByName["r2"]
		s.AddRegional("r4", "hall4", "m0")
		s.SettleOn(r1, r2, s.B)
		s.StopCleanly(r2)
		r2.Domain = r1.Domain
		r2.Start()
		mustOutlive(s, s.C, r1, r2)
	}},

	stage.Story{Name: "a regional joins in a third domain", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1, r2 := s.ByName["r1"], s.ByName["r2"]
		s.StopCleanly(r2)
		r2.Domain = r1.Domain
		r2.Start()
		s.Pass(10 * time.Second)
		s.AddRegional("r4", "hall4", "m0")
		mustOutlive(s, s.C, r1, r2)
	}, Catches: []string{"majority stays in its domain"}},

	stage.Story{Name: "a metro's only regional is out for long enough to lose its voters", Kind: stage.Strict, Play: func(s *stage.Stage) {
		east, south := s.AddRegional("east", "east", "m1"), s.AddRegional("south", "south", "m2")
		s.Pass(5 * time.Second)
		east.Crash()
		s.Pass(50 * time.Second)
		east.Start()
		s.Pass(3 * time.Second)
		s.Groups = nil // which needn't outlive a metro
		mustOutlive(s, south, s.Machines[:7]...)
	}, Catches: []string{"system groups stay where a repair has put them"}},
)
