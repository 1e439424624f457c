package disks

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestVolumesThatAllGoBackLoseNoWrite(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "most-volumes-go-back-unseen", stage.IsLost, stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory, s.Blind = false, false
		copies := map[*sim.Machine]*sim.Disk{}
		for _, m := range s.Machines {
			copies[m] = m.Disk.AfterCrash(0)
		}
		put := s.Put()
		s.Stranger().Must(put, s.Owner, sim.FailOverWithin)
		for _, m := range s.Machines {
			m.ReplaceDisk(copies[m])
		}
		s.Pass(time.Second) // or a frame that is still in flight exposes its sender
		s.Heal()
		s.Pass(6 * time.Second)
		s.MustHold(s.B, put)
	}})
}
