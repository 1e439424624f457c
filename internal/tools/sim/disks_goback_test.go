package sim

import (
	"time"

	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// mustResendByID demands that the group's one message waits for an operator's word, and then runs.
func (s *stage) mustResendByID(to *group) {
	ids := s.awaitFailed(1)
	s.post.immune = true
	_, _ = s.review(service.Review{Action: service.RetryFailed})
	s.pass(time.Second)
	s.awaitFailed(1)
	_, _ = s.review(service.Review{Action: service.RetryFailed, IDs: ids})
	s.awaitGot(to.Group, 2, progressWithin)
}

var _ = disksStories.tell(
	story{"a group is recovered with a failed message, whose later attempts it has forgotten", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{})
		s.awaitGot(to.Group, 1, progressWithin)
		s.mail(to, argument{Item: poison})
		s.awaitFailed(1)
		lift := s.drop(anyone, s.b, wire.Update)
		s.pass(3 * time.Second)
		s.loseForGood(s.owner, s.a)
		lift()
		s.mustRecover(s.g.Group, service.Recovery{}, service.WasRecovered, "")
		s.mustResendByID(to)
	}, []string{"a group that has gone back trusts its counts"}},
)
