package sim

import (
	"time"

	"tagalong/internal/member"
)

// bearBesideDrain uses a name once one of its first voters is draining. A voter there, however brief, would hold the drain up.
func (s *stage) bearBesideDrain(voters ...*machine) {
	s.spareOn(voters...)
	s.setStanding(member.Draining, s.a)
	s.await(repairWithin, s.weakness)
	s.pass(time.Second)
	s.mustWriteAt(s.c, progressWithin)
	if s.within(200*ms, func() bool { return s.a.disk.voterOf(s.g.Group) != nil }) {
		s.failf("the group was born on the node that is draining")
	}
	s.setStanding(member.Active, s.a)
}

var _ = movesStories.tell(
	story{"a spare name is used while one of its three nodes drains", strict, func(s *stage) {
		s.bearBesideDrain(s.owner, s.a, s.b)
	}, nil},

	story{"a spare name is used while one of its five nodes drains", strict, func(s *stage) {
		s.bearBesideDrain(s.owner, s.a, s.d, s.c, s.b)
	}, nil},

	story{"a spare name is used while one of its nodes drains and another is out", strict, func(s *stage) {
		s.spareOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		s.isolate(s.c)
		s.setStanding(member.Draining, s.a)
		s.pass(2 * time.Second)
		s.mustWriteAt(s.byName["r1"], failOverWithin)
		s.setStanding(member.Active, s.a)
	}, nil},

	story{"a node drains while the only holders of an unlisted group are out", strict, func(s *stage) {
		holders := s.bearUnlisted(s.spareOn(s.a, s.d, s.c, s.byName["r1"], s.b))
		for _, m := range holders {
			m.crash()
		}
		s.undo[len(s.undo)-1]()
		s.setStanding(member.Draining, s.a)
		s.pass(3 * time.Second)
		for range 3 {
			s.do(s.owner, s.dump())
		}
		s.setStanding(member.Active, s.a)
	}, nil},
)
