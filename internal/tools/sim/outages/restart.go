package outages

import (
	"slices"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// loseAttesterAndWrite gives b a new disk, has a vote on a write that only the owner shares, and leaves no witness of that in its reach.
func loseAttesterAndWrite(s *stage.Stage) {
	s.Drop(s.A, s.B, wire.Note, wire.Ack, wire.Promise)
	s.B.ReplaceDisk(sim.NewDisk())
	s.B.Start()
	s.Pass(2 * time.Second)
	s.Await(sim.RepairWithin, s.Weakness)
	s.SettleOn(s.B, s.Owner, s.A)
	s.Isolate(s.B)
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.A.Crash()
	s.LeaveOnly(s.Owner, s.C, s.D)
	s.Blind = true
	for _, name := range []string{"r1", "r2"} { // which it needs only as its directory
		s.Drop(s.ByName[name], s.A, wire.Vouch)
	}
}

// shutdownRecordWithoutOwner gives a copy of a's disk that excuses the owner, which is then back.
func shutdownRecordWithoutOwner(s *stage.Stage) *sim.Disk {
	s.RestartCleanly(s.A)
	back := s.Isolate(s.Owner)
	copied := s.StopCleanly(s.A)
	back()
	s.Pass(2 * time.Second)
	s.A.Start()
	s.Pass(time.Second)
	return copied
}

// shuffleRestarts mixes outages, stops and crashes of a group's voters with calls, and puts one old disk back.
func shuffleRestarts(s *stage.Stage, voters ...*sim.Machine) {
	s.SettleOn(voters...)
	victim := sim.Pick(s.Rand, voters...)
	copies, back := []*sim.Disk{victim.Disk.AfterCrash(0)}, func() {}
	const steps = 16
	putBackAt := steps/2 + s.Rand.IntN(steps/2-2)
	for step := range steps {
		m := sim.Pick(s.Rand, victim, sim.Pick(s.Rand, voters...))
		switch action := s.Rand.IntN(8); {
		case step == putBackAt:
			back()
			back = s.Isolate(sim.Pick(s.Rand, voters...))
			s.PutBack(victim, sim.Pick(s.Rand, copies...))
		case action < 2:
			back()
			back = s.Isolate(sim.Pick(s.Rand, voters...), sim.Pick(s.Rand, voters...))
		case action < 4:
			back()
			back = s.Isolate(sim.Pick(s.Rand, voters...))
		case action < 6 && step < putBackAt:
			if copied := s.RestartCleanly(m); m == victim {
				copies = append(copies, copied)
			}
		case action == 6:
			s.Restart(m)
			s.Restart(sim.Pick(s.Rand, voters...))
		default:
			s.Voter(s.G, slices.Concat(voters[1:], voters[:1])...)
		}
		s.Pass(s.UpTo(400 * ms))
		sim.Pick(s.Rand, voters...).Suspect(s.G)
		s.Do(sim.Pick(s.Rand, voters...), s.Put())
		s.Do(sim.Pick(s.Rand, voters...), s.Dump())
	}
	s.Heal()
	s.Pass(time.Second)
}

var _ = Stories.Tell(
	stage.Story{Name: "one of three voters is dead, and the others restart cleanly, twice", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Owner.Crash()
		for _, m := range []*sim.Machine{s.A, s.B, s.A, s.B} {
			s.RestartCleanly(m)
			s.MustWriteAt(s.C, 2*time.Second)
		}
	}},

	stage.Story{Name: "one regional is dead, another restarts cleanly, and a group is born", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.ByName["r1"].Crash()
		s.Pass(42 * time.Second)
		s.RestartCleanly(s.ByName["r2"])
		s.G = s.AddGroup(stage.Strict.Function, stage.Strict.Level)
		s.MustWriteAt(s.C, 2*time.Second)
	}},

	stage.Story{Name: "one of five voters is out, and the others' processes are killed", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		voters := []*sim.Machine{s.Owner, s.A, s.D, s.C, s.B}
		s.SettleOn(voters...)
		out := sim.Pick(s.Rand, voters...)
		s.Isolate(out)
		voters = slices.DeleteFunc(voters, func(m *sim.Machine) bool { return m == out })
		for _, m := range voters {
			s.Restart(m)
			s.MustWriteAt(sim.Pick(s.Rand, voters...), 3*time.Second)
		}
	}},

	stage.Story{Name: "one of five voters is out, and the others' machines crash", Kind: stage.Strict, Play: func(s *stage.Stage) {
		voters := []*sim.Machine{s.Owner, s.A, s.D, s.C, s.B}
		s.SettleOn(voters...)
		out := sim.Pick(s.Rand, voters...)
		back := s.Isolate(out)
		voters = slices.DeleteFunc(voters, func(m *sim.Machine) bool { return m == out })
		s.Restart(voters[0])
		s.MustWriteAt(sim.Pick(s.Rand, voters...), 3*time.Second)
		for _, m := range voters[1:] {
			s.Restart(m)
			s.Do(sim.Pick(s.Rand, voters...), s.Put())
		}
		back()
		s.MustWriteAt(sim.Pick(s.Rand, voters...), 3*time.Second)
	}},

	stage.Story{Name: "a disk goes back, meets its witness, and is then left with the voter that lacks a write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := s.A.Disk.AfterCrash(0)
		s.WriteWithout(s.B, s.C, s.D)
		s.Drop(s.Owner, stage.Anyone, wire.Update, wire.Enlist)
		s.PutBack(s.A, copied)
		s.LeaveOnly(s.A, s.B)
		s.StandAndRead(s.B)
	}, Catches: []string{"old disk goes unnoticed"}},

	stage.Story{Name: "a copy from a clean stop is put back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := shutdownRecordWithoutOwner(s)
		s.WriteWithout(s.B)
		s.LeaveOnly(s.A, s.B)
		s.PutBack(s.A, copied)
		s.StandAndRead(s.B)
	}, Catches: []string{"run leaves no trace"}},

	stage.Story{Name: "a copy from a clean stop is put back, and shown to a peer that missed the restart", Kind: stage.Strict, Play: func(s *stage.Stage) {
		back := s.Isolate(s.Owner)
		copied := s.StopCleanly(s.A)
		back()
		s.Isolate(s.B)
		s.Pass(2 * time.Second)
		s.A.Start()
		s.Pass(time.Second)
		s.Do(s.Owner, s.Put())
		s.StopCleanly(s.A) // which mustn't excuse b
		s.A.Start()
		s.Pass(time.Second)
		s.Do(s.Owner, s.Put())
		s.A.Crash()
		s.LeaveOnly(s.A, s.B)
		s.PutBack(s.A, copied)
		s.StandAndRead(s.B)
	}, Catches: []string{"shutdown record excuses a peer that never vouched"}},

	stage.Story{Name: "a copy from the run after a clean stop is put back", Kind: stage.Strict, Play: func(s *stage.Stage) {
		shutdownRecordWithoutOwner(s)
		copied := s.A.Disk.AfterCrash(0)
		s.WriteWithout(s.B)
		s.LeaveOnly(s.A, s.B)
		s.PutBack(s.A, copied)
		s.StandAndRead(s.B)
	}, Catches: []string{"shutdown record outlasts its run"}},

	stage.Story{Name: "a copy from a clean stop is put back after the peer that saw the restart has lost its disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
		copied := shutdownRecordWithoutOwner(s)
		loseAttesterAndWrite(s)
		s.PutBack(s.A, copied)
		s.RestartCleanly(s.A)
		s.Pass(5 * time.Second) // for its hearing
		s.Do(s.B, s.Put())
	}, Catches: []string{"new disk attests", "shutdown record needs nobody's word", "excuse is passed on with new disks"}},

	stage.Story{Name: "an old disk is left beside the two that lack a write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		copied := s.A.Disk.AfterCrash(0)
		s.WriteWithout(s.C, s.B)
		s.LeaveOnly(s.A, s.D, s.C, s.B)
		s.Drop(s.D, stage.Anyone, wire.Promise, wire.Ack, wire.Prepare)
		s.PutBack(s.A, copied)
		s.Pass(4 * time.Second) // for its hearing
		s.StandAndRead(s.A)
		s.StandAndRead(s.C)
	}},

	stage.Story{Name: "the voters of a bid forget it, and its candidate is out", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SetUpBid()
		var back func()
		s.BidToForgetfulVoters(func() { back = s.Isolate(s.A) })
		for range 6 {
			s.Do(s.Owner, s.Put())
		}
		back()
		s.Pass(time.Second)
		s.LeaveTo(s.A, s.Owner)
		s.MustWriteAt(s.A, sim.FailOverWithin)
	}},

	stage.Story{Name: "a voter restarts beside an outage, and the owner restarts again and again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(time.Second)
		out, mute := s.Drop(s.B, s.A), s.Drop(s.A, stage.Anyone, wire.Prepare, wire.Nudge, wire.Ack)
		s.Restart(s.A)
		s.Pass(4500 * ms)
		s.Do(s.Owner, s.Put())
		s.Pass(time.Second)
		out()
		s.Pass(time.Second)
		mute()
		s.Drop(s.A, stage.Anyone, wire.Prepare, wire.Nudge)
		for range 3 {
			late := s.Hold(s.A, s.Owner, wire.Ack, wire.Promise)
			s.Do(s.Owner, s.Put())
			s.Pass(200 * ms)
			late()
			s.Pass(300 * ms)
			s.Restart(s.Owner)
			s.Pass(time.Second)
		}
		if held, latest := s.A.Disk.VoterOf(s.G.Group), s.Owner.Disk.VoterOf(s.G.Group); held.Header.Version != latest.Header.Version {
			s.Failf("the voter is left at version %d of %d", held.Header.Version, latest.Header.Version)
		}
	}},

	stage.Story{Name: "a voter restarts after the group has moved on without two that are gone for good", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		lift := s.Drop(s.Owner, s.A, wire.Update)
		s.Voter(s.G, s.Owner, s.A, s.B)
		s.Await(sim.ProgressWithin, func() string {
			if h := &s.Owner.Disk.VoterOf(s.G.Group).Header; len(h.Config.Voters) != 3 || !h.Settled() {
				return "the group doesn't move"
			}
			return ""
		})
		s.C.Crash()
		s.D.Crash()
		s.Restart(s.A)
		s.Pass(time.Second)
		lift()
		s.Isolate(s.B)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
	}},

	stage.Story{Name: "a dropped voter restarts after the group has moved on without two that are gone for good, and is enlisted again", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.B, s.C, s.D)
		s.KeepsMemory = false
		unaware := s.Drop(stage.Anyone, s.A, wire.Update)
		s.Drop(stage.Anyone, s.A, wire.Release)
		s.Drop(s.A, stage.Anyone, wire.Call, wire.Consultation)
		r1 := s.ByName["r1"]
		s.MoveOff(s.D, s.Owner, r1, s.B)
		s.C.Crash()
		s.D.Crash()
		s.Restart(s.A)
		s.Pass(time.Second)
		unaware()
		s.MoveOff(r1, s.Owner, s.A, s.B)
	}, Catches: []string{"former voter's word is awaited"}},

	stage.Story{Name: "three voters restart at random, and one goes back", Kind: stage.Strict, Play: func(s *stage.Stage) { shuffleRestarts(s, s.Owner, s.A, s.B) }},
	stage.Story{Name: "five voters restart at random, and one goes back", Kind: stage.Strict, Play: func(s *stage.Stage) { shuffleRestarts(s, s.Owner, s.A, s.D, s.C, s.B) }},
)
