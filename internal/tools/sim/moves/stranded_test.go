package moves

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// These are the tests of loseNextVoters, for a cluster whose moves are revocable. There a group is lost only if its owner is among the next voters that go.

// loseOwnerAmidMove gives up the owner and another of its move's next voters, once the joint config has reached each old voter that isn't deaf.
func loseOwnerAmidMove(s *stage.Stage, deaf ...*sim.Machine) {
	for _, m := range append(deaf, s.C, s.D) {
		s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from == s.Owner && to == m && s.AmidMove(from) }}))
	}
	s.MoveUntilJoint(s.Owner, s.Owner, s.C, s.D)
	for _, m := range []*sim.Machine{s.A, s.B} {
		if !slices.Contains(deaf, m) && !s.Within(time.Second, func() bool { return s.AmidMove(m) }) {
			s.Failf("%s lacks the joint config", m.Name)
		}
	}
	s.RemoveTogether(s.Owner, s.C)
}

func mustNotGiveUp(s *stage.Stage, during time.Duration) {
	for range during / (100 * ms) {
		s.Pass(100 * ms)
		for _, m := range s.Machines {
			if m.Process != nil && stage.Status(m).Remnants > 0 {
				s.Failf("%s takes the group for lost", m.Name)
			}
		}
	}
}

func TestARevocableMoveThatLosesItsNextVoters(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage.Stage){
		"with its owner holds nothing up": func(s *stage.Stage) {
			loseOwnerAmidMove(s)
			s.MustGiveUp(s.A)
		},
		"with its owner holds up no voter that missed it": func(s *stage.Stage) {
			loseOwnerAmidMove(s, s.A)
			s.Restart(s.B)
			if s.MustGiveUp(s.A); s.AmidMove(s.A) {
				s.Failf("the voter has caught up")
			}
		},
		"is no loss while voters that missed it can elect": func(s *stage.Stage) {
			lift := s.Drop(stage.Anyone, stage.Anyone, wire.Prepare)
			loseOwnerAmidMove(s, s.A, s.B)
			mustNotGiveUp(s, time.Minute)
			lift()
			s.MustWriteAt(s.A, sim.ProgressWithin)
		},
		"is no loss if only its owner has it": func(s *stage.Stage) {
			lift := s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool {
				return (from == s.A || from == s.B || to == s.A || to == s.B) && s.Owner.Disk.VoterOf(s.G.Group).Header.Config.Number > s.A.Disk.VoterOf(s.G.Group).Header.Config.Number
			}})
			s.MoveUntilJoint(s.Owner, s.Owner, s.C, s.D)
			s.RemoveTogether(s.C, s.D)
			mustNotGiveUp(s, 30*time.Second)
			s.Owner.Crash()
			lift()
			s.MustWriteAt(s.A, sim.ProgressWithin)
		},
		"is no loss while the old voters have yet to take it back": func(s *stage.Stage) {
			s.Once(s.Sever(&sim.Cut{Blocks: func(_, to *sim.Machine) bool { return (to == s.C || to == s.D) && s.AmidMove(s.Owner) }}))
			s.MoveUntilJoint(s.B, s.Owner, s.C, s.D)
			lift := s.Drop(stage.Anyone, stage.Anyone, wire.Prepare)
			s.Restart(s.Owner)
			s.RemoveTogether(s.C, s.D)
			mustNotGiveUp(s, time.Minute)
			lift()
			s.MustWriteAt(s.A, sim.ProgressWithin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
				s.SettleApart()
				play(s)
			})
		})
	}
}
