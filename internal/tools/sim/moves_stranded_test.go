package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// These are the tests of loseNextVoters, for a cluster whose moves are revocable. There a group is lost only if its owner is among the next voters that go.

// loseOwnerAmidMove gives up the owner and another of its move's next voters, once the joint config has reached each old voter that isn't deaf.
func (s *stage) loseOwnerAmidMove(deaf ...*machine) {
	for _, m := range append(deaf, s.c, s.d) {
		s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from == s.owner && to == m && s.amidMove(from) }}))
	}
	s.moveUntilJoint(s.owner, s.owner, s.c, s.d)
	for _, m := range []*machine{s.a, s.b} {
		if !slices.Contains(deaf, m) && !s.within(time.Second, func() bool { return s.amidMove(m) }) {
			s.failf("%s lacks the joint config", m.Name)
		}
	}
	s.removeTogether(s.owner, s.c)
}

func (s *stage) mustNotGiveUp(during time.Duration) {
	for range during / (100 * ms) {
		s.pass(100 * ms)
		for _, m := range s.machines {
			if m.process != nil && m.status().Remnants > 0 {
				s.failf("%s takes the group for lost", m.Name)
			}
		}
	}
}

func TestARevocableMoveThatLosesItsNextVoters(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*stage){
		"with its owner holds nothing up": func(s *stage) {
			s.loseOwnerAmidMove()
			s.mustGiveUp(s.a)
		},
		"with its owner holds up no voter that missed it": func(s *stage) {
			s.loseOwnerAmidMove(s.a)
			s.restart(s.b)
			if s.mustGiveUp(s.a); s.amidMove(s.a) {
				s.failf("the voter has caught up")
			}
		},
		"is no loss while voters that missed it can elect": func(s *stage) {
			lift := s.drop(anyone, anyone, wire.Prepare)
			s.loseOwnerAmidMove(s.a, s.b)
			s.mustNotGiveUp(time.Minute)
			lift()
			s.mustWriteAt(s.a, progressWithin)
		},
		"is no loss if only its owner has it": func(s *stage) {
			lift := s.sever(&cut{blocks: func(from, to *machine) bool {
				return (from == s.a || from == s.b || to == s.a || to == s.b) && s.owner.disk.voterOf(s.g.Group).Header.Config.Number > s.a.disk.voterOf(s.g.Group).Header.Config.Number
			}})
			s.moveUntilJoint(s.owner, s.owner, s.c, s.d)
			s.removeTogether(s.c, s.d)
			s.mustNotGiveUp(30 * time.Second)
			s.owner.crash()
			lift()
			s.mustWriteAt(s.a, progressWithin)
		},
		"is no loss while the old voters have yet to take it back": func(s *stage) {
			s.once(s.sever(&cut{blocks: func(_, to *machine) bool { return (to == s.c || to == s.d) && s.amidMove(s.owner) }}))
			s.moveUntilJoint(s.b, s.owner, s.c, s.d)
			lift := s.drop(anyone, anyone, wire.Prepare)
			s.restart(s.owner)
			s.removeTogether(s.c, s.d)
			s.mustNotGiveUp(time.Minute)
			lift()
			s.mustWriteAt(s.a, progressWithin)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
				s.settleApart()
				play(s)
			})
		})
	}
}
