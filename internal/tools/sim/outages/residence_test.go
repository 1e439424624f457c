package outages

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// An edge that is out has no work, but is not at rest: it will need its idle groups for the next outage of a neighbour.
func TestANodeKeepsItsIdleGroupsThroughItsOwnOutage(t *testing.T) {
	t.Parallel()
	for _, paused := range []bool{true, false} {
		t.Run(fmt.Sprint("paused ", paused), func(t *testing.T) {
			t.Parallel()
			stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
				s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
				s.Stranger().Must(s.Put(), s.Owner, sim.ProgressWithin)
				s.SettleOn(s.Owner, s.A, s.B)
				before := stage.Status(s.A).Counters.Evictions
				work := func(seconds int) {
					for range seconds {
						s.Stranger().Must(s.Put(), s.A, sim.ProgressWithin)
						s.Pass(time.Second)
					}
				}
				work(200)
				leave := func() func() { return s.Isolate(s.A) }
				if paused {
					leave = s.A.Pause
				}
				returns := leave()
				s.Pass(10 * time.Second)
				returns()
				s.Pass(time.Second)
				if work(2); stage.Status(s.A).Counters.Evictions != before {
					s.Failf("the edge dropped groups that it had room for")
				}
			}}.TakeAll(t)
		})
	}
}
