package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// restoreBeside turns the group back as a restore would, which keeps its receiver.
func (s *stage) restoreBeside(receiver call.Group, backup []byte, step int) (unsure int) {
	if err := s.holdUnder(s.raiseBarrier(step), time.Hour); err != nil {
		s.failf("the hold gave %v", err)
	}
	barrier := s.raiseBarrier(step + 1)
	archive, _ := state.ParseArchive(backup)
	present, _ := state.ParseArchive(s.saved(s.g.Group))
	kept, _ := state.ParseArchive(s.saved(receiver))
	unsure = archive.Reconcile(s.g.Group, present, map[call.Group]state.Receipts{receiver: kept.Receipts()}, s.wallMillis())
	s.importUnder(barrier, s.g.Group, archive.Bytes())
	if err := s.holdUnder(s.raiseBarrier(step+2), 0); err != nil {
		s.failf("the release gave %v", err)
	}
	return unsure
}

var _ = backupsStories.tell(
	story{"a restore keeps a receiver at which one message has passed another", posting, func(s *stage) {
		to := s.addReceiver()
		s.mail(to, argument{Item: poison})
		s.backOff()
		s.mail(to, argument{Limit: 5})
		s.awaitFailed(2)
		backup := s.saved(s.g.Group)
		s.awaitGot(to.Group, 1, progressWithin)
		s.post.immune = true
		if unsure := s.restoreBeside(to.Group, backup, 1); unsure != 0 {
			s.failf("%d messages are in doubt", unsure)
		}
		s.awaitGot(to.Group, 2, progressWithin)

		// The sender's history has been broken once, so now it can't tell.
		s.restoreBeside(to.Group, backup, 4)
		ids := s.awaitFailed(2)
		s.deployPost(1)
		_, _ = s.review(service.Review{Action: service.RetryFailed})
		s.backOff()
		s.awaitFailed(2)
		_, _ = s.review(service.Review{Action: service.DiscardFailed, IDs: ids})
	}, []string{"mail to a kept receiver is turned back", "message that may have run is sent unasked"}},
)
