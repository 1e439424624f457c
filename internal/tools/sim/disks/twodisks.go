package disks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// restoreMemory has the copies pass for whole.
func restoreMemory(s *stage.Stage, copies stage.PairOfCopies) {
	s.A.Watermark, s.D.Watermark = copies.Memory[0], copies.Memory[1]
}

// shutdownRecordsTogether stops a and d at once, so that each attests to the other's shutdown record, which excuses the other voters.
func shutdownRecordsTogether(s *stage.Stage) stage.PairOfCopies {
	back, stopped := s.Isolate(s.Owner), 0
	s.Pass(time.Second)
	s.A.Stop(func() { stopped++ })
	s.D.Stop(func() { stopped++ })
	s.Within(3*time.Second, func() bool { return stopped == 2 })
	copies := s.CopyBoth()
	back()
	s.A.Start()
	s.D.Start()
	return copies
}

// twoOfFiveGoBack has a and d go back to a clean stop at which each attested to the other.
func twoOfFiveGoBack(s *stage.Stage) stage.PairOfCopies {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Pass(2 * time.Second)
	s.Blind = true
	s.Isolate(s.C, s.B)
	copies := shutdownRecordsTogether(s)
	s.Pass(5 * time.Second)
	for range 3 {
		s.Do(s.Owner, s.Put())
	}
	s.A.ReplaceDisk(copies.A)
	s.D.ReplaceDisk(copies.D)
	s.LeaveOnly(s.Owner, s.ByName["r1"], s.ByName["r2"])
	return copies
}

// ownerAndFollowerGoBack leaves a write on d alone, which is no witness of a.
func ownerAndFollowerGoBack(s *stage.Stage) {
	s.SetApart()
	s.Blind = true // as if d had crashed too
	owner, a := stage.CopyOfFolder(s.Owner.Disk), stage.CopyOfFolder(s.A.Disk)
	s.Do(s.Owner, s.Put())
	s.Owner.ReplaceDisk(owner)
	s.A.ReplaceDisk(a)
	s.Heal()
}

var _ = Stories.Tell(
	stage.Story{Name: "two disks go back, and the third that holds a write is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(2 * time.Second)
		s.Drop(stage.Anyone, s.C, wire.Update)
		s.Drop(stage.Anyone, s.B, wire.Update)
		s.WriteAndGoBack(s.Owner, s.CopyBoth())
		s.StartAndPress(3 * time.Second)
	}},

	stage.Story{Name: "two disks go back, and the only node that can tell is slow to be asked", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bystander := s.ByName["r1"]
		s.SetApart(bystander)
		s.WriteAndGoBack(s.Owner, s.CopyBoth())
		asked := s.Drop(stage.Anyone, bystander, wire.Introduce)
		s.StartAndPress(3500 * ms)
		asked()
		s.StartAndPress(3 * time.Second)
	}},

	stage.Story{Name: "two disks go back, and the only node that can tell has restarted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bystander := s.ByName["r1"]
		s.SetApart(bystander)
		s.WriteAndGoBack(s.Owner, s.CopyBoth())
		s.RestartCleanly(bystander)
		s.StartAndPress(3 * time.Second)
	}},

	stage.Story{Name: "two disks go back, and the only node that can tell is a stranger", Kind: stage.Strict, Play: func(s *stage.Stage) {
		stranger, ours, theirs := s.Annex("far-"), s.G, s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		callStranger := func() {
			s.G = theirs
			s.Do(s.A, s.Dump())
			s.Do(s.D, s.Dump())
			s.G = ours
		}
		s.G = theirs
		s.MustWriteAt(stranger, sim.FailOverWithin)
		s.SettleOn(stranger, s.ByName["r1"], s.ByName["r2"])
		callStranger()
		s.SetApart(stranger)
		copies := s.CopyBoth()
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		callStranger()
		s.WriteAndGoBack(s.Owner, copies)
		for i := range 30 { // at work, it soon hears of changes to the catalog
			s.After(time.Duration(i)*100*ms, func() { s.Begin(stranger, &sim.Request{TrackedGroup: theirs, Method: "dump"}) })
		}
		for _, m := range []*sim.Machine{s.A, s.D} {
			s.After(1500*ms, s.Hold(m, stage.Anyone, wire.Call))
		}
		s.StartAndPress(3 * time.Second)
	}},

	stage.Story{Name: "two folders go back, and no node in reach can tell", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetApart()
		s.WriteAndGoBack(s.Owner, stage.PairOfCopies{A: stage.CopyOfFolder(s.A.Disk), D: stage.CopyOfFolder(s.D.Disk)})
		s.StartAndPress(5 * time.Second)
		s.Restart(s.A)
		s.Restart(s.D)
		s.StartAndPress(5 * time.Second)
	}},

	stage.Story{Name: "an owner's folder and a follower's go back, and the third holder is slow to answer an election", Kind: stage.Strict, Play: func(s *stage.Stage) {
		ownerAndFollowerGoBack(s)
		s.Drop(s.D, stage.Anyone, wire.Promise, wire.Prepare)
		s.Drop(s.Owner, stage.Anyone, wire.Prepare, wire.Nudge)
		s.StartAndPress(time.Second)
	}},

	stage.Story{Name: "an owner's folder and a follower's go back, and the third holder goes out once all looks well", Kind: stage.Strict, Play: func(s *stage.Stage) {
		ownerAndFollowerGoBack(s)
		for _, m := range []*sim.Machine{s.Owner, s.D} {
			s.Drop(m, stage.Anyone, wire.Prepare, wire.Nudge)
		}
		s.Pass(4 * time.Second)
		s.Isolate(s.Owner, s.D)
		s.StartAndPress(time.Second)
	}},

	stage.Story{Name: "two folders go back to before they elected a voter, and the deposed owner returns", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.B, s.A, s.D, s.C, s.Owner)
		s.Pass(2 * time.Second)
		s.Blind = true
		back := s.Isolate(s.B, s.C)
		copies := stage.PairOfCopies{A: stage.CopyOfFolder(s.A.Disk), D: stage.CopyOfFolder(s.D.Disk)}
		s.Pass(time.Second)
		s.MustWriteAt(s.A, sim.FailOverWithin)
		s.A.ReplaceDisk(copies.A)
		s.D.ReplaceDisk(copies.D)
		s.Drop(s.Owner, stage.Anyone, wire.Ack, wire.Prepare, wire.Update, wire.Nudge)
		back()
		s.A.Start()
		s.D.Start()
		s.Pass(time.Second)
		s.Do(s.B, s.Dump())
		s.Do(s.B, s.Put())
	}},

	stage.Story{Name: "two disks go back to a clean stop, and attest to each other", Kind: stage.Strict, Play: func(s *stage.Stage) {
		twoOfFiveGoBack(s)
		s.StartAndPress(6 * time.Second)
	}},

	stage.Story{Name: "two machines go back to a clean stop with their memory, and attest to each other", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		restoreMemory(s, twoOfFiveGoBack(s))
		s.StartAndPress(6 * time.Second)
	}, Catches: []string{"one attester is enough among five"}},

	stage.Story{Name: "five voters crash and are cut off at random, and two folders go back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := []*sim.Machine{s.Owner, s.A, s.D, s.C, s.B}
		s.SettleOn(voters...)
		s.Pass(time.Second)
		s.Rand.Shuffle(4, func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		var copies [2]*sim.Disk
		back := func() {}
		copyAt := s.Rand.IntN(3)
		for step := range 10 {
			switch back(); step {
			case copyAt:
				copies = [2]*sim.Disk{stage.CopyOfFolder(voters[0].Disk), stage.CopyOfFolder(voters[1].Disk)}
			case copyAt + 2:
				s.Restart(sim.Pick(s.Rand, voters...))
			}
			if step == copyAt+1 {
				voters[0].ReplaceDisk(copies[0])
				voters[1].ReplaceDisk(copies[1])
				voters[0].Start()
				voters[1].Start()
			}
			back = s.Isolate(sim.Pick(s.Rand, voters[2:]...), sim.Pick(s.Rand, voters[2:]...))
			s.Pass(s.UpTo(sim.Pick(s.Rand, 50*ms, 2*time.Second)))
			sim.Pick(s.Rand, voters...).Suspect(s.G)
			s.Do(sim.Pick(s.Rand, voters...), s.Put())
			s.Do(sim.Pick(s.Rand, voters...), s.Dump())
		}
	}},

	stage.Story{Name: "an owner's folder is moved while one of five voters is gone for good", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		s.D.Crash()
		s.Owner.Crash()
		s.Owner.Disk.Birth++
		s.Owner.Start()
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}, Catches: []string{"voter that can't vote holds on"}},

	stage.Story{Name: "two folders are moved and vouched for, and later their nodes restart beside an outage", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		for _, m := range []*sim.Machine{s.A, s.D} {
			m.Crash()
			m.Disk.Birth++
			m.Start()
		}
		s.Pass(3 * time.Second)
		s.Isolate(s.Owner)
		s.RestartCleanly(s.A)
		s.RestartCleanly(s.D)
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"copy never becomes an original"}},

	stage.Story{Name: "two folders are moved and vouched for, and later their processes are killed beside an outage", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		for _, m := range []*sim.Machine{s.A, s.D} {
			m.Crash()
			m.Disk.Birth++
			m.Start()
		}
		s.Pass(3 * time.Second)
		s.Isolate(s.Owner)
		s.Restart(s.A)
		s.Restart(s.D)
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}},

	stage.Story{Name: "one of five voters is out, and two crash, of which one has missed the end of a move", Kind: stage.Strict, Play: func(s *stage.Stage) {
		unheard := s.Drop(s.B, s.Owner, wire.Ack) // so that the joint config needs a new voter
		s.Voter(s.G, s.Owner, s.A, s.D, s.C, s.B)
		s.Within(3*time.Second, func() bool {
			voter := s.C.Disk.VoterOf(s.G.Group)
			return voter != nil && voter.Header.Config.Joint()
		})
		behind := s.Drop(stage.Anyone, s.C, wire.Update)
		unheard()
		s.Pass(2 * time.Second)
		back := s.Isolate(s.A)
		s.Restart(s.C)
		s.Restart(s.D)
		behind()
		s.Do(s.Owner, s.Put())
		back()
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
	}},

	stage.Story{Name: "the power is cut, and one of five voters is long in returning", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		back := s.Isolate(sim.Pick(s.Rand, s.Owner, s.A, s.D))
		for _, m := range s.Machines {
			s.Restart(m)
		}
		for range 6 {
			s.Do(s.C, s.Put())
		}
		back()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}},
)
