package sim

import (
	"time"

	"tagalong/internal/wire"
)

// In these stories the group is moving from owner, a and b to c, d and r1, and c has written the end of that move.

func (s *stage) beginLastConfig(unsent ...*machine) (r1 *machine) {
	r1 = s.byName["r1"]
	last := s.owner.disk.voterOf(s.g.Group).Header.Config.Number + 2
	s.drop(s.c, anyone, wire.Call, wire.Consultation) // so that it is never published
	s.voter(s.g, s.c, s.d, r1)
	s.within(3*time.Second, func() bool {
		voter := s.c.disk.voterOf(s.g.Group)
		return voter != nil && voter.Header.Config.Number == last
	})
	for _, m := range unsent {
		s.drop(s.c, m, wire.Update)
	}
	s.pass(20 * ms)
	return r1
}

// turnBackAndForget has the first owner turn the move back with the votes of d and r1, commit a write, and go out.
// Then d goes back to before that, so that only r1 can tell.
func (s *stage) turnBackAndForget() (r1 *machine) {
	r1 = s.beginLastConfig(s.d, s.byName["r1"])
	copied := s.d.disk.afterCrash(0)
	s.isolate(s.c)
	for _, m := range []*machine{s.owner, s.a, s.b} {
		s.drop(m, anyone, wire.Release)
	}
	s.mustWriteAt(s.owner, failOverWithin)
	s.blind = true
	s.d.replaceDisk(copied)
	s.leaveOnly(s.c, s.d, r1)
	s.d.start()
	return r1
}

var _ = disksStories.tell(
	story{"the power is cut at the end of a move, and a voter that it has dropped doesn't return", strict, func(s *stage) {
		s.keepsMemory = false
		s.beginLastConfig(pick(s.rand, nil, []*machine{s.d}, []*machine{s.d, s.byName["r1"]})...)
		s.leaveOnly(s.owner)
		for _, m := range s.machines {
			s.restart(m)
		}
		s.pass(time.Second)
		s.c.campaign(s.g)
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"dropped voter is awaited by all"}},

	story{"a move is turned back, and its last owner stands with a disk that has forgotten that", strict, func(s *stage) {
		r1 := s.turnBackAndForget()
		unheard := s.drop(r1, s.c, wire.Promise)
		s.drop(r1, s.c, wire.Ack)
		s.pass(2 * time.Second)
		s.c.campaign(s.g)
		s.restart(s.c)
		s.pass(2 * time.Second)
		s.standAndRead(s.c)
		s.standAndRead(s.c)
		s.undo[len(s.undo)-1]()
		unheard()
		s.standAndRead(s.c)
	}, []string{"wary promise counts in any quorum"}},

	story{"a move is turned back, and its last owner goes on with a disk that has forgotten that", strict, func(s *stage) {
		r1 := s.turnBackAndForget()
		s.drop(r1, s.c, wire.Ack, wire.Promise, wire.Prepare, wire.Nudge)
		s.pass(2 * time.Second)
		for range 3 {
			s.do(s.c, s.dump())
		}
	}, []string{"wary answer counts in any quorum"}},
)
