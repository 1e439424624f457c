package lanes

import (
	"flag"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var threadedSeeds = flag.Uint64("sim.threaded", 12, "how many seeds drain and stop a node that has several lanes")

// Random seeds may never search two shards, or hand over groups of two lanes, at once.
func TestLanesOnThreadsDrainAndStop(t *testing.T) {
	t.Parallel()
	both := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		for range 12 {
			s.Voter(s.AddGroup("kv", call.Bounded), s.Owner, s.A, s.B)
		}
		if !s.Drain(s.C, 30*time.Second) {
			s.Failf("the drain doesn't end")
		}
		s.Owner.Stop(func() {})
		if s.Pass(3 * time.Second); s.Owner.Process != nil {
			s.Failf("the node doesn't stop")
		}
	}}
	for seed := uint64(1); seed <= *threadedSeeds; seed++ {
		if sim.LanesOf(seed) == 1 {
			continue
		}
		if failure := both.Take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}
