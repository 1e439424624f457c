package disks

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

const storesSetAside = "stamped nodes have set their stores aside"

func TestALossIsAcceptedOnCopiesOfOneInstant(t *testing.T) {
	t.Parallel()
	goOnFromCopies(0).TakeAll(t)
}

func TestALossIsAcceptedOnCopiesTakenSecondsApart(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "accepted-loss-needs-one-instant", storesSetAside, goOnFromCopies(2*time.Second))
}

// goOnFromCopies copies the folders in turn, puts them all back and stamps them. A write from before the first copy must then be read.
func goOnFromCopies(apart time.Duration) stage.Story {
	return stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Blind = false
		put := s.Put()
		s.Stranger().Must(put, s.Owner, sim.FailOverWithin)
		s.Pass(time.Second)
		// The writes between the copies may be lost, so they go to a group that is not checked.
		busy := &sim.Counted{TrackedGroup: &sim.TrackedGroup{Group: call.Group{Function: "kv", Name: "busy"}, Level: call.Strict}}
		copies := map[*sim.Machine]*sim.Disk{}
		for _, m := range s.Machines {
			copies[m] = m.Disk.AfterCrash(0)
			if apart > 0 {
				s.AddOne(busy, s.Machines...)
				s.Pass(apart)
			}
		}
		for _, m := range s.Machines {
			m.ReplaceDisk(copies[m])
			m.AcceptLoss()
		}
		s.Heal()
		s.Pass(10 * time.Second)
		if aside := s.Stats["disks condemned"]; aside > 0 {
			s.Failf("%d of %d %s", aside, len(s.Machines), storesSetAside)
		}
		s.MustHold(s.B, put)
	}}
}
