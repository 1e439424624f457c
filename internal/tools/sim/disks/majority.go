package disks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// twoOfThreeGoBack has a and d go back to a clean stop at which each attested to the other. Only the company can expose a, and nobody d.
func twoOfThreeGoBack(s *stage.Stage, copyOf func(*sim.Disk) *sim.Disk, company ...*sim.Machine) stage.PairOfCopies {
	s.Voter(s.G, s.Owner, s.A, s.D)
	s.Pass(2 * time.Second)
	s.Blind = true
	for _, m := range s.Machines {
		if m != s.A {
			s.Drop(s.D, m) // or its disk would be exposed too, and the group lost
		}
	}
	copies := shutdownRecordsTogether(s)
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.Pass(2 * time.Second)
	s.A.ReplaceDisk(copyOf(copies.A))
	s.D.ReplaceDisk(copyOf(copies.D))
	s.LeaveOnly(append(company, s.A, s.D)...)
	return copies
}

func recoverFromTwoOfThree(s *stage.Stage) {
	s.Heal()
	s.Pass(3 * time.Second)
	// If the other knows that it went back, the two may have had a write to themselves, so the gate leaves that to the operator.
	if s.D.WentBack && s.A.Process != nil && stage.Status(s.A).Held != "" {
		s.WriteOff(s.A)
		s.Reinstate(s.A)
	}
	s.SettleOn(s.Owner, s.C, s.B)
}

func restartBeforeAnyoneTells(s *stage.Stage) {
	s.Blind = false
	s.Drop(s.D, s.C)
	s.Drop(stage.Anyone, s.C, wire.Introduce)
	s.StartAndUrge(s.D, 300*ms)
	s.StopCleanly(s.D)
	s.StartAndUrge(s.D, 300*ms)
	s.StopCleanly(s.A)
	s.StartAndUrge(s.D, 2*time.Second)
	s.Blind = true
	s.Restart(s.D)
	recoverFromTwoOfThree(s)
}

func copyOfVolume(d *sim.Disk) *sim.Disk { return d }

var _ = Stories.Tell(
	stage.Story{Name: "a machine goes back with its memory, and a bystander can tell", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.GoBackWithMemory(func() {}, s.C)
		s.StartAndUrge(s.B, 5*time.Second)
	}, Catches: []string{"last seen count exposes nothing"}},

	stage.Story{Name: "a machine goes back with its memory, and the only node that can tell is slow to be asked", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.GoBackWithMemory(func() {}, s.C)
		asked := s.Drop(stage.Anyone, s.C, wire.Introduce)
		s.StartAndUrge(s.B, 3500*ms)
		asked()
		s.StartAndUrge(s.B, 3*time.Second)
	}, Catches: []string{"no hearing is held", "hearing awaits no answer", "new run wipes a last seen count"}},

	stage.Story{Name: "a machine goes back with its memory, and the only node that can tell has restarted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.GoBackWithMemory(func() {}, s.C)
		s.RestartCleanly(s.C)
		s.StartAndUrge(s.B, 5*time.Second)
	}, Catches: []string{"last seen count isn't stored"}},

	stage.Story{Name: "a machine goes back with its memory, and the only node that can tell is a stranger", Kind: stage.Strict, Play: func(s *stage.Stage) {
		stranger, ours, theirs := s.Annex("far-"), s.G, s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		callStranger := func() {
			s.G = theirs
			s.Do(s.A, s.Dump())
			s.G = ours
		}
		s.G = theirs
		s.MustWriteAt(stranger, sim.FailOverWithin)
		s.SettleOn(stranger, s.ByName["r1"], s.ByName["r2"])
		callStranger()
		s.GoBackWithMemory(func() {
			s.A.Process.Post(func() { s.A.Process.Node.Query(stranger.Name, nil, func([]byte, *call.Error) {}) })
		}, stranger)
		for i := range 30 { // at work, it soon hears of changes to the catalog
			s.After(time.Duration(i)*100*ms, func() { s.Begin(stranger, &sim.Request{TrackedGroup: theirs, Method: "dump"}) })
		}
		s.After(1500*ms, s.Hold(s.A, stage.Anyone, wire.Call))
		s.StartAndUrge(s.B, 5*time.Second)
	}, Catches: []string{"stranger keeps its last seen count to itself", "hearing awaits no summons"}},

	stage.Story{Name: "two folders of three go back to a clean stop, and no node in reach can tell", Kind: stage.Strict, Play: func(s *stage.Stage) {
		twoOfThreeGoBack(s, stage.CopyOfFolder)
		s.StartAndUrge(s.D, 6*time.Second)
		s.Restart(s.A)
		s.Restart(s.D)
		s.StartAndUrge(s.D, 6*time.Second)
		recoverFromTwoOfThree(s)
	}},

	stage.Story{Name: "two volumes of three go back to a clean stop, beneath their watermarks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		twoOfThreeGoBack(s, copyOfVolume)
		s.StartAndUrge(s.D, 6*time.Second)
		recoverFromTwoOfThree(s)
	}},

	stage.Story{Name: "two volumes of three go back to a clean stop, and no node in reach can tell", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		twoOfThreeGoBack(s, copyOfVolume)
		s.StartAndUrge(s.D, 6*time.Second)
		s.Remember()
		s.Restart(s.A)
		s.Restart(s.D)
		s.StartAndUrge(s.D, 6*time.Second)
		recoverFromTwoOfThree(s)
	}, Catches: []string{"two old volumes attest to each other", "a second restart clears an old volume"}},

	stage.Story{Name: "two volumes of three go back to a clean stop, and the only node that can tell is slow to be asked", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		twoOfThreeGoBack(s, copyOfVolume, s.C)
		restartBeforeAnyoneTells(s)
	}},

	stage.Story{Name: "two machines of three go back to a clean stop with their memory, and the only node that can tell is slow to be asked", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		restoreMemory(s, twoOfThreeGoBack(s, copyOfVolume, s.C))
		restartBeforeAnyoneTells(s)
	}, Catches: []string{"restarted peer attests at once", "second restart spares the hearing"}},
)
