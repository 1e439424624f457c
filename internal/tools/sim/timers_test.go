package sim

import (
	"testing"
	"time"
)

func TestTimerRepeatsAfterClocksStepAheadDuringItsRun(t *testing.T) {
	tale := story{kind: posting, play: func(s *stage) {
		s.do(s.owner, &request{group: s.g, id: s.newID(), method: "arm", arg: argument{Key: "alarm", N: 2, Lat: 500}})
		s.slowCalls, s.slowTime = 1, 16*time.Second
		before := s.stats["slow calls"]
		s.within(2*time.Second, func() bool { return s.stats["slow calls"] > before })
		s.slowCalls = 0
		step := func(skew time.Duration) {
			for _, m := range s.machines {
				m.skew = skew
			}
			for _, m := range s.machines { // so that the owner hears every clock
				s.do(m, &request{group: s.g, method: "audit"})
			}
		}
		step(3 * time.Hour)
		s.await(progressWithin, s.post.asleep)
		step(0)
	}}
	for seed := uint64(1); seed <= *takes; seed++ {
		if failure := tale.take(seed); failure != "" {
			t.Errorf("take %d: %s", seed, failure)
		}
	}
}
