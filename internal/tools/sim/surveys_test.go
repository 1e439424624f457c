package sim

import (
	"time"

	"tagalong/internal/wire"
)

// A survey gives a seat a floor at the latest stamp that it is shown. Some candidate must be able to reach that.

var _ = tell(
	story{"two of five disks are lost in a move, and only its learner has their last write", strict, func(s *stage) {
		learner, behind := s.byName["r1"], []*machine{s.d, s.c, s.b}
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(2 * time.Second)
		for _, m := range behind {
			s.drop(anyone, m, wire.Update)
		}
		s.begin(s.owner, s.put())
		acks := s.hold(learner, s.owner, wire.Ack)
		s.seat(s.g, s.owner, s.a, s.d, s.c, learner)
		s.within(time.Second, func() bool {
			seat := learner.disk.seatOf(s.g.Group)
			return seat != nil && seat.Header.Exists()
		})
		s.drop(anyone, learner, wire.Update)
		acks()
		if s.pass(300 * ms); !s.a.disk.seatOf(s.g.Group).Header.Config.Joint() {
			s.failf("the move has no joint config")
		}
		s.keepsMemory = false
		for _, m := range behind {
			s.restart(m)
		}
		for range 30 { // which shows them the learner as a voter
			s.a.campaign(s.g)
			s.pass(100 * ms)
		}
		s.owner.replaceDisk(newDisk())
		s.a.replaceDisk(newDisk())
		s.heal()
		s.mustWriteAt(s.c, progressWithin)
	}, []string{"learner's stamp is a floor"}},
)
