package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var threadedSeeds = flag.Uint64("sim.threaded", 12, "how many seeds are also played with their lanes on threads")

var _ = lanesStories.tell(story{"a voter's machine crashes, and the survey of one of its voters is held up", strict, func(s *stage) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.blind, s.keepsMemory = false, false
	s.drop(s.owner, s.c, wire.Polled)
	s.drop(s.a, s.c, wire.Polled)
	s.pass(2 * time.Second)
	s.restart(s.c)
	if s.pass(10 * time.Second); s.c.status().UnderStrength == 0 {
		s.failf("the node says that all is well")
	}
}, []string{"one lane ends the survey of all"}})

// With -race this also shows that lanes share nothing that they change.
func TestLanesOnThreadsSendWhatTheyDoOnOne(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *threadedSeeds; seed++ {
		if lanesOf(seed) == 1 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			one, many := runOn(seed, nil, false), runOn(seed, nil, true)
			if one.Failure != "" || many.Failure != "" || one.Digest != many.Digest || many.Stats["forks"] == 0 {
				t.Errorf("on one thread: %x %s; on several: %x %s, after %d forks", one.Digest, one.Failure, many.Digest, many.Failure, many.Stats["forks"])
			}
		})
	}
}

// For -race: the few seeds above may never search two shards, or hand over groups of two lanes, at once.
func TestLanesOnThreadsDrainAndStop(t *testing.T) {
	t.Parallel()
	both := story{kind: strict, play: func(s *stage) {
		for range 12 {
			s.voter(s.addGroup("kv", call.Bounded), s.owner, s.a, s.b)
		}
		s.onGoroutines = true
		if !s.drain(s.c, 30*time.Second) {
			s.failf("the drain doesn't end")
		}
		s.owner.stop(func() {})
		if s.pass(3 * time.Second); s.owner.process != nil {
			s.failf("the node doesn't stop")
		}
	}}
	for seed := uint64(1); seed <= *threadedSeeds; seed++ {
		if lanesOf(seed) == 1 {
			continue
		}
		if failure := both.take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}
