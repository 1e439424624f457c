package disks

import (
	"fmt"
	"strings"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "an edge returns after all other folders were put back, and the loss was accepted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Blind = false
		s.AcceptLossWithout(s.D)
	}, Catches: []string{"a node is heard from before an accepted loss", "a group counts on after an accepted loss", "a group that is born again counts from one"}},
	stage.Story{Name: "every folder goes back beneath its watermark, and the latest are then put in place", Kind: stage.Strict, Play: putEveryFolderBack,
		Catches: []string{"disks that know they went back vouch for each other", "a restart hides that a disk went back"}},
)

func putEveryFolderBack(s *stage.Stage) {
	s.Remember()
	copies, latest := map[*sim.Machine]*sim.Disk{}, map[*sim.Machine]*sim.Disk{}
	for _, m := range s.Machines {
		copies[m] = m.Disk.AfterCrash(0)
	}
	put := s.Put()
	s.Stranger().Must(put, s.Owner, sim.FailOverWithin)
	for _, m := range s.Machines {
		latest[m] = s.StopCleanly(m)
	}
	for _, m := range s.Machines { // each has a run by itself, after which it has reached its watermark
		s.PutBack(m, copies[m])
		m.Crash()
	}
	s.Heal()
	s.Pass(6 * time.Second)
	s.MustHold(s.B, put)
	if problems := fmt.Sprint(stage.PlainStatus(s.StatusAt(s.B)).Problems); !strings.Contains(problems, "accept-loss") || strings.Contains(problems, "remove --dead") {
		s.Failf("status says %s", problems)
	}
	for _, m := range s.Machines {
		m.ReplaceDisk(latest[m])
	}
	s.Heal()
	s.Pass(time.Second)
	for _, m := range s.Machines { // these lack the copies' runs, so the operator must answer for them
		m.Crash()
		m.WentBack = false
	}
}
