package sim

import (
	"fmt"
	"testing"
	"time"
)

// An edge that is out has no work, but is not at rest: it will need its idle groups for the next outage of a neighbour.
func TestANodeKeepsItsIdleGroupsThroughItsOwnOutage(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			t.Parallel()
			story{kind: strict, play: func(s *stage) {
				s.g = s.addGroup(strict.function, strict.level)
				s.stranger().must(s.put(), s.owner, progressWithin)
				s.settleOn(s.owner, s.a, s.b)
				before := s.a.status().Counters.Evictions
				work := func(seconds int) {
					for range seconds {
						s.stranger().must(s.put(), s.a, progressWithin)
						s.pass(time.Second)
					}
				}
				work(200)
				leave := func() func() { return s.isolate(s.a) }
				if paused {
					leave = s.a.pause
				}
				returns := leave()
				s.pass(10 * time.Second)
				returns()
				s.pass(time.Second)
				if work(2); s.a.status().Counters.Evictions != before {
					s.failf("the edge dropped groups that it had room for")
				}
			}}.takeAll(t)
		})
	}
}
