package backups

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestTwoRestoresThatBeginTogetherBothGetAnAnswer(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Far, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		for gap := time.Duration(0); gap < 100*ms; gap += 10 * ms {
			var raised, refused int
			for _, restore := range []string{"first", "second"} {
				p := s.ByName["r2"].Process
				p.Post(func() {
					p.Node.RaiseBarrier(service.RestoreStep{Restore: restore + gap.String(), Step: 1, After: p.Node.Barrier()}, func(_ uint64, err *call.Error) {
						if err == nil {
							raised++
						} else if err.Code == call.Conflict {
							refused++
						}
					})
				})
				s.Pass(gap)
			}
			if s.Pass(sim.ProgressWithin); raised == 0 || raised+refused != 2 {
				s.Failf("%v apart, %d have begun and %d were refused", gap, raised, refused)
			}
		}
	})
}
