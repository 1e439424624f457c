package disks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// A survey gives a voter a floor at the latest position that it is shown. Some candidate must be able to reach that.

// loseTwoInAMove is for a group on the stage's five. Only its next move's learner is left with the last write.
func loseTwoInAMove(s *stage.Stage) {
	learner, behind := s.ByName["r1"], []*sim.Machine{s.D, s.C, s.B}
	s.Pass(2 * time.Second)
	for _, m := range behind {
		s.Drop(stage.Anyone, m, wire.Update)
	}
	elections := s.Drop(stage.Anyone, stage.Anyone, wire.Prepare) // those may find the owner down, since they lose its frames
	s.Begin(s.Owner, s.Put())
	acks := s.Hold(learner, s.Owner, wire.Ack)
	s.Voter(s.G, s.Owner, s.A, s.D, s.C, learner)
	s.Within(time.Second, func() bool {
		voter := learner.Disk.VoterOf(s.G.Group)
		return voter != nil && voter.Header.Exists()
	})
	s.Drop(stage.Anyone, learner, wire.Update)
	acks()
	if s.Pass(300 * ms); !s.A.Disk.VoterOf(s.G.Group).Header.Config.Joint() {
		s.Failf("the move has no joint config")
	}
	elections()
	s.KeepsMemory = false
	for _, m := range behind {
		s.Restart(m)
	}
	for range 30 { // which shows them the learner as a voter
		s.A.Campaign(s.G)
		s.Pass(100 * ms)
	}
	s.Owner.ReplaceDisk(sim.NewDisk())
	s.A.ReplaceDisk(sim.NewDisk())
	s.Heal()
	s.MustWriteAt(s.C, sim.ProgressWithin)
}

var _ = Stories.Tell(
	stage.Story{Name: "two of five disks are lost in a move, and only its learner has their last write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		loseTwoInAMove(s)
	}, Catches: []string{"learner's position is a floor"}},

	stage.Story{Name: "only a learner has the last write, and the move before is yet to be published", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.ByName["r2"])
		s.Drop(s.Owner, stage.Anyone, wire.Call, wire.Consultation)
		s.Voter(s.G, s.Owner, s.A, s.D, s.C, s.B)
		loseTwoInAMove(s)
	}},

	stage.Story{Name: "two volumes go back to before a move that isn't published, and the third holder is a learner by then", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
		s.Pass(2 * time.Second)
		far := []*sim.Machine{s.Annex("far-"), s.Annex("farther-")}
		ownerAndFollowerVolumesGoBack(s, func() {
			s.Drop(stage.Anyone, s.C, wire.Update)
			s.Drop(stage.Anyone, s.B, wire.Update)
			s.Drop(s.Owner, stage.Anyone, wire.Call, wire.Consultation)
			putAtOwner(s)
			s.Voter(s.G, s.Owner, far[0], far[1])
			s.Within(3*time.Second, func() bool { return len(s.Owner.Disk.VoterOf(s.G.Group).Header.FormerNodes()) > 0 })
			s.Pass(200 * ms)
			s.Drop(s.D, s.Owner, wire.Ack)
			s.Voter(s.G, s.Owner, far[0], s.D)
			s.Pass(time.Second)
			if voter := s.D.Disk.VoterOf(s.G.Group); voter.Header.Config.Has(voter.ID) || voter.Header.Settled() {
				s.Failf("the dropped voter is no learner")
			}
		})
		for _, m := range s.Machines { // so that the owner's old disk isn't exposed, and vouches
			if m != s.A {
				s.Drop(m, s.Owner)
			}
		}
		s.Isolate(far...)
		s.StartAndPress(4 * time.Second)
	}, Catches: []string{"dropped voter passes for a learner"}},
)
