package sim

import (
	"time"

	"tagalong/internal/wire"
)

// A survey gives a voter a floor at the latest position that it is shown. Some candidate must be able to reach that.

// loseTwoInAMove is for a group on the stage's five. Only its next move's learner is left with the last write.
func (s *stage) loseTwoInAMove() {
	learner, behind := s.byName["r1"], []*machine{s.d, s.c, s.b}
	s.pass(2 * time.Second)
	for _, m := range behind {
		s.drop(anyone, m, wire.Update)
	}
	elections := s.drop(anyone, anyone, wire.Prepare) // those may find the owner down, since they lose its frames
	s.begin(s.owner, s.put())
	acks := s.hold(learner, s.owner, wire.Ack)
	s.voter(s.g, s.owner, s.a, s.d, s.c, learner)
	s.within(time.Second, func() bool {
		voter := learner.disk.voterOf(s.g.Group)
		return voter != nil && voter.Header.Exists()
	})
	s.drop(anyone, learner, wire.Update)
	acks()
	if s.pass(300 * ms); !s.a.disk.voterOf(s.g.Group).Header.Config.Joint() {
		s.failf("the move has no joint config")
	}
	elections()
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
}

var _ = disksStories.tell(
	story{"two of five disks are lost in a move, and only its learner has their last write", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.loseTwoInAMove()
	}, []string{"learner's position is a floor"}},

	story{"only a learner has the last write, and the move before is yet to be published", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.byName["r2"])
		s.drop(s.owner, anyone, wire.Call, wire.Consultation)
		s.voter(s.g, s.owner, s.a, s.d, s.c, s.b)
		s.loseTwoInAMove()
	}, nil},

	story{"two volumes go back to before a move that isn't published, and the third holder is a learner by then", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(2 * time.Second)
		far := []*machine{s.annex("far-"), s.annex("farther-")}
		s.ownerAndFollowerVolumesGoBack(func() {
			s.drop(anyone, s.c, wire.Update)
			s.drop(anyone, s.b, wire.Update)
			s.drop(s.owner, anyone, wire.Call, wire.Consultation)
			s.putAtOwner()
			s.voter(s.g, s.owner, far[0], far[1])
			s.within(3*time.Second, func() bool { return len(s.owner.disk.voterOf(s.g.Group).Header.FormerNodes()) > 0 })
			s.pass(200 * ms)
			s.drop(s.d, s.owner, wire.Ack)
			s.voter(s.g, s.owner, far[0], s.d)
			s.pass(time.Second)
			if voter := s.d.disk.voterOf(s.g.Group); voter.Header.Config.Has(voter.ID) || voter.Header.Settled() {
				s.failf("the dropped voter is no learner")
			}
		})
		for _, m := range s.machines { // so that the owner's old disk isn't exposed, and vouches
			if m != s.a {
				s.drop(m, s.owner)
			}
		}
		s.isolate(far...)
		s.startAndPress(4 * time.Second)
	}, []string{"dropped voter passes for a learner"}},
)
