package sim

import (
	"time"

	"tagalong/internal/wire"
)

// moveToFiveAfterTwoBoots has the joint config be the first update that the booted voters see.
func (s *stage) moveToFiveAfterTwoBoots() {
	s.keepsMemory, s.blind = false, false
	s.settleOn(s.b, s.a, s.c)
	s.do(s.b, s.put())
	s.pass(3 * time.Second)
	s.drop(anyone, anyone, wire.Consultation, wire.Consulted)
	s.restart(s.a)
	s.restart(s.c)
	s.pass(3 * time.Second)
	s.drop(s.a, anyone, wire.Call) // or they would ask a shard directly
	s.drop(s.c, anyone, wire.Call)
	s.voter(s.g, s.b, s.owner, s.d, s.byName["r1"], s.byName["r2"])
	s.pass(time.Second)
}

func (s *stage) amidMove(m *machine) bool {
	voter := m.disk.voterOf(s.g.Group)
	return voter != nil && voter.Header.Config.Joint()
}

// endMoveAtTwoVoters moves the group to c, d and b, and lets only the first two hear that the move has ended.
func (s *stage) endMoveAtTwoVoters() (lift func()) {
	ended := func(m *machine) bool {
		voter := m.disk.voterOf(s.g.Group)
		return voter != nil && len(voter.Header.FormerNodes()) > 0 && !voter.Header.Config.Joint()
	}
	lift = s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from == s.c && to != s.d && ended(s.c) }}))
	s.voter(s.g, s.c, s.d, s.b)
	s.within(3*time.Second, func() bool { return ended(s.d) })
	s.pass(10 * ms)
	if !ended(s.d) || ended(s.a) || ended(s.b) {
		s.failf("the end of the move is not at just two voters")
	}
	return lift
}

var _ = disksStories.tell(
	story{"a group moves to five voters after two boots, without the directory", strict, func(s *stage) {
		s.moveToFiveAfterTwoBoots()
		s.mustWriteAt(s.b, failOverWithin)
	}, nil},

	story{"two voters boot amid a move to five, without the directory", strict, func(s *stage) {
		s.keepsMemory, s.blind = false, false
		s.settleOn(s.b, s.a, s.c)
		s.do(s.b, s.put())
		s.pass(3 * time.Second)
		s.drop(anyone, anyone, wire.Consultation, wire.Consulted)
		lift := s.once(s.sever(&cut{blocks: func(from, _ *machine) bool { return (from == s.a || from == s.c) && s.amidMove(from) }}))
		s.voter(s.g, s.b, s.owner, s.d, s.a, s.c)
		s.within(3*time.Second, func() bool { return s.amidMove(s.a) && s.amidMove(s.c) })
		for _, m := range []*machine{s.a, s.c} {
			s.drop(m, anyone, wire.Call)
			s.restart(m)
		}
		lift()
		s.mustWriteAt(s.b, failOverWithin)
	}, []string{"a learner that lags is a gap"}},

	story{"an owner that lacks a dropped voter's word is told to move its group", strict, func(s *stage) {
		s.keepsMemory = false
		s.drop(anyone, anyone, wire.Consultation, wire.Consulted)
		s.drop(s.owner, anyone, wire.Call) // or it would tell a shard directly
		s.voter(s.g, s.owner, s.a, s.byName["r2"])
		s.pass(time.Second)
		s.b.crash()
		s.restart(s.owner)
		s.pass(5 * time.Second)
		s.owner.campaign(s.g)
		s.pass(time.Second)
		s.voter(s.g, s.d, s.a, s.byName["r2"])
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
		if s.pass(time.Second); s.amidMove(s.owner) {
			s.failf("the owner is left with a joint config that nobody else has")
		}
	}, []string{"an owner writes a config that silences it"}},

	story{"a dropped voter stands, while the only voters that know of the move's end have booted", strict, func(s *stage) {
		s.keepsMemory = false
		lift := s.endMoveAtTwoVoters()
		s.owner.crash()
		s.restart(s.c)
		s.restart(s.d)
		lift()
		// The dropped voter stands before the new ones can.
		liftC, liftD := s.drop(s.c, anyone, wire.Prepare), s.drop(s.d, anyone, wire.Prepare)
		s.pass(2 * time.Second)
		s.a.campaign(s.g)
		s.pass(100 * ms)
		s.begin(s.a, s.put())
		s.pass(2 * time.Second)
		liftC()
		liftD()
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"a stale candidate is met with silence"}},
)
