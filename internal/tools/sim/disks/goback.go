package disks

import (
	"time"

	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// mustResendByID demands that the group's one message waits for an operator's word, and then runs.
func mustResendByID(s *stage.Stage, to *sim.TrackedGroup) {
	ids := s.AwaitFailed(1)
	s.Post.Immune = true
	_, _ = s.Review(service.Review{Action: service.RetryFailed})
	s.Pass(time.Second)
	s.AwaitFailed(1)
	_, _ = s.Review(service.Review{Action: service.RetryFailed, IDs: ids})
	s.AwaitGot(to.Group, 2, sim.ProgressWithin)
}

var _ = Stories.Tell(
	stage.Story{Name: "a group is recovered with a failed message, whose later attempts it has forgotten", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{})
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.AwaitFailed(1)
		lift := s.Drop(stage.Anyone, s.B, wire.Update)
		s.Pass(3 * time.Second)
		s.LoseForGood(s.Owner, s.A)
		lift()
		mustRecover(s, s.G.Group, service.Recovery{}, service.WasRecovered, "")
		mustResendByID(s, to)
	}, Catches: []string{"a group that has gone back trusts its counts"}},
)
