package lanes

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var threadedSeeds = flag.Uint64("sim.threaded", 12, "how many seeds are also played with their lanes on threads")

// With -race this also shows that lanes share nothing that they change.
func TestLanesOnThreadsSendWhatTheyDoOnOne(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *threadedSeeds; seed++ {
		if sim.LanesOf(seed) == 1 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			one, many := sim.RunOn(seed, nil, false), sim.RunOn(seed, nil, true)
			if one.Failure != "" || many.Failure != "" || one.Digest != many.Digest || many.Stats["forks"] == 0 {
				t.Errorf("on one thread: %x %s; on several: %x %s, after %d forks", one.Digest, one.Failure, many.Digest, many.Failure, many.Stats["forks"])
			}
		})
	}
}

// For -race: the few seeds above may never search two shards, or hand over groups of two lanes, at once.
func TestLanesOnThreadsDrainAndStop(t *testing.T) {
	t.Parallel()
	both := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		for range 12 {
			s.Voter(s.AddGroup("kv", call.Bounded), s.Owner, s.A, s.B)
		}
		s.OnGoroutines = true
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
