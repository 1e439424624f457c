package disks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// moveToFiveAfterTwoBoots has the joint config be the first update that the booted voters see.
func moveToFiveAfterTwoBoots(s *stage.Stage) {
	s.KeepsMemory, s.Blind = false, false
	s.SettleOn(s.B, s.A, s.C)
	s.Do(s.B, s.Put())
	s.Pass(3 * time.Second)
	s.Drop(stage.Anyone, stage.Anyone, wire.Consultation, wire.Consulted)
	s.Restart(s.A)
	s.Restart(s.C)
	s.Pass(3 * time.Second)
	s.Drop(s.A, stage.Anyone, wire.Call) // or they would ask a shard directly
	s.Drop(s.C, stage.Anyone, wire.Call)
	s.Voter(s.G, s.B, s.Owner, s.D, s.ByName["r1"], s.ByName["r2"])
	s.Pass(time.Second)
}

// endMoveAtTwoVoters moves the group to c, d and b, and lets only the first two hear that the move has ended.
func endMoveAtTwoVoters(s *stage.Stage) (lift func()) {
	ended := func(m *sim.Machine) bool {
		voter := m.Disk.VoterOf(s.G.Group)
		return voter != nil && len(voter.Header.FormerNodes()) > 0 && !voter.Header.Config.Joint()
	}
	lift = s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from == s.C && to != s.D && ended(s.C) }}))
	s.Voter(s.G, s.C, s.D, s.B)
	s.Within(3*time.Second, func() bool { return ended(s.D) })
	s.Pass(10 * ms)
	if !ended(s.D) || ended(s.A) || ended(s.B) {
		s.Failf("the end of the move is not at just two voters")
	}
	return lift
}

var _ = Stories.Tell(
	stage.Story{Name: "a group moves to five voters after two boots, without the directory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		moveToFiveAfterTwoBoots(s)
		s.MustWriteAt(s.B, sim.FailOverWithin)
	}},

	stage.Story{Name: "two voters boot amid a move to five, without the directory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory, s.Blind = false, false
		s.SettleOn(s.B, s.A, s.C)
		s.Do(s.B, s.Put())
		s.Pass(3 * time.Second)
		s.Drop(stage.Anyone, stage.Anyone, wire.Consultation, wire.Consulted)
		lift := s.Once(s.Sever(&sim.Cut{Blocks: func(from, _ *sim.Machine) bool { return (from == s.A || from == s.C) && s.AmidMove(from) }}))
		s.Voter(s.G, s.B, s.Owner, s.D, s.A, s.C)
		s.Within(3*time.Second, func() bool { return s.AmidMove(s.A) && s.AmidMove(s.C) })
		for _, m := range []*sim.Machine{s.A, s.C} {
			s.Drop(m, stage.Anyone, wire.Call)
			s.Restart(m)
		}
		lift()
		s.MustWriteAt(s.B, sim.FailOverWithin)
	}, Catches: []string{"a learner that lags is a gap"}},

	stage.Story{Name: "an owner that lacks a dropped voter's word is told to move its group", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		s.Drop(stage.Anyone, stage.Anyone, wire.Consultation, wire.Consulted)
		s.Drop(s.Owner, stage.Anyone, wire.Call) // or it would tell a shard directly
		s.Voter(s.G, s.Owner, s.A, s.ByName["r2"])
		s.Pass(time.Second)
		s.B.Crash()
		s.Restart(s.Owner)
		s.Pass(5 * time.Second)
		s.Owner.Campaign(s.G)
		s.Pass(time.Second)
		s.Voter(s.G, s.D, s.A, s.ByName["r2"])
		s.Pass(time.Second)
		s.MustWriteAt(s.A, sim.FailOverWithin)
		if s.Pass(time.Second); s.AmidMove(s.Owner) {
			s.Failf("the owner is left with a joint config that nobody else has")
		}
	}, Catches: []string{"an owner writes a config that silences it"}},

	stage.Story{Name: "a dropped voter stands, while the only voters that know of the move's end have booted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		lift := endMoveAtTwoVoters(s)
		s.Owner.Crash()
		s.Restart(s.C)
		s.Restart(s.D)
		lift()
		// The dropped voter stands before the new ones can.
		liftC, liftD := s.Drop(s.C, stage.Anyone, wire.Prepare), s.Drop(s.D, stage.Anyone, wire.Prepare)
		s.Pass(2 * time.Second)
		s.A.Campaign(s.G)
		s.Pass(100 * ms)
		s.Begin(s.A, s.Put())
		s.Pass(2 * time.Second)
		liftC()
		liftD()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"a stale candidate is met with silence"}},
)
