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
	stage.Story{Name: "one volume of three goes back, and the other that holds a write isn't mounted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		goBackBesideUnmounted(s, s.A)
	}, Catches: []string{"an empty disk vouches for those that went back", "the gate counts on disks that went back"}},
	stage.Story{Name: "two volumes of five go back, and the third that holds a write isn't mounted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		goBackBesideUnmounted(s, s.A, s.D)
	}},
)

// goBackBesideUnmounted leaves a write on the owner alone, whose volume is missing for a while. No machine boots.
func goBackBesideUnmounted(s *stage.Stage, old ...*sim.Machine) {
	s.Remember()
	s.Blind = true
	s.Isolate(append(old, s.Owner)...)
	copies := map[*sim.Machine]*sim.Disk{}
	for _, m := range old {
		copies[m] = m.Disk.AfterCrash(0)
	}
	put := s.Put()
	s.Stranger().Must(put, s.Owner, sim.FailOverWithin)
	s.Owner.Crash()
	for _, m := range old {
		m.ReplaceDisk(copies[m])
	}
	s.LeaveOnly(s.Owner)
	for _, m := range old {
		m.Start()
	}
	s.Pass(time.Second)
	mount := s.Owner.StartUnmounted()
	s.Heal()
	s.Pass(6 * time.Second)
	s.MustHold(s.B, put)
	if stage.Status(s.Owner).Held == "" {
		s.Failf("the only disk that holds a write has been given up")
	}
	mount()
}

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
