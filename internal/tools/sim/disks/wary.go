package disks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// In these stories the group is moving from owner, a and b to c, d and r1, and c has written the end of that move.

func beginLastConfig(s *stage.Stage, unsent ...*sim.Machine) (r1 *sim.Machine) {
	r1 = s.ByName["r1"]
	last := s.Owner.Disk.VoterOf(s.G.Group).Header.Config.Number + 2
	s.Drop(s.C, stage.Anyone, wire.Call, wire.Consultation) // so that it is never published
	s.Voter(s.G, s.C, s.D, r1)
	s.Within(3*time.Second, func() bool {
		voter := s.C.Disk.VoterOf(s.G.Group)
		return voter != nil && voter.Header.Config.Number == last
	})
	for _, m := range unsent {
		s.Drop(s.C, m, wire.Update)
	}
	s.Pass(20 * ms)
	return r1
}

// turnBackAndForget has the first owner turn the move back with the votes of d and r1, commit a write, and go out.
// Then d goes back to before that, so that only r1 can tell.
func turnBackAndForget(s *stage.Stage) (r1 *sim.Machine) {
	r1 = beginLastConfig(s, s.D, s.ByName["r1"])
	copied := s.D.Disk.AfterCrash(0)
	s.Isolate(s.C)
	for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
		s.Drop(m, stage.Anyone, wire.Release)
	}
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.Blind = true
	s.D.ReplaceDisk(copied)
	s.LeaveOnly(s.C, s.D, r1)
	s.D.Start()
	return r1
}

var _ = Stories.Tell(
	stage.Story{Name: "the power is cut at the end of a move, and a voter that it has dropped doesn't return", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		beginLastConfig(s, sim.Pick(s.Rand, nil, []*sim.Machine{s.D}, []*sim.Machine{s.D, s.ByName["r1"]})...)
		s.LeaveOnly(s.Owner)
		for _, m := range s.Machines {
			s.Restart(m)
		}
		s.Pass(time.Second)
		s.C.Campaign(s.G)
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"dropped voter is awaited by all"}},

	stage.Story{Name: "a move is turned back, and its last owner stands with a disk that has forgotten that", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1 := turnBackAndForget(s)
		unheard := s.Drop(r1, s.C, wire.Promise)
		s.Drop(r1, s.C, wire.Ack)
		s.Pass(2 * time.Second)
		s.C.Campaign(s.G)
		s.Restart(s.C)
		s.Pass(2 * time.Second)
		s.StandAndRead(s.C)
		s.StandAndRead(s.C)
		s.Undo[len(s.Undo)-1]()
		unheard()
		s.StandAndRead(s.C)
	}, Catches: []string{"wary promise counts in any quorum"}},

	stage.Story{Name: "a move is turned back, and its last owner goes on with a disk that has forgotten that", Kind: stage.Strict, Play: func(s *stage.Stage) {
		r1 := turnBackAndForget(s)
		s.Drop(r1, s.C, wire.Ack, wire.Promise, wire.Prepare, wire.Nudge)
		s.Pass(2 * time.Second)
		for range 3 {
			s.Do(s.C, s.Dump())
		}
	}, Catches: []string{"wary answer counts in any quorum"}},
)
