package backups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// restoreBeside turns the group back as a restore would, which keeps its receiver.
func restoreBeside(s *stage.Stage, receiver call.Group, backup []byte, step int) (unsure int) {
	if err := holdUnder(s, s.RaiseBarrier(step), time.Hour); err != nil {
		s.Failf("the hold gave %v", err)
	}
	barrier := s.RaiseBarrier(step + 1)
	archive, _ := state.ParseArchive(backup)
	present, _ := state.ParseArchive(s.Saved(s.G.Group))
	kept, _ := state.ParseArchive(s.Saved(receiver))
	unsure = archive.Reconcile(s.G.Group, present, map[call.Group]state.Receipts{receiver: kept.Receipts()}, s.WallMillis())
	s.ImportUnder(barrier, s.G.Group, archive.Bytes())
	if err := holdUnder(s, s.RaiseBarrier(step+2), 0); err != nil {
		s.Failf("the release gave %v", err)
	}
	return unsure
}

var _ = Stories.Tell(
	stage.Story{Name: "a restore keeps a receiver at which one message has passed another", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := s.AddReceiver()
		s.Mail(to, sim.Argument{Item: sim.Poison})
		s.BackOff()
		s.Mail(to, sim.Argument{Limit: 5})
		s.AwaitFailed(2)
		backup := s.Saved(s.G.Group)
		s.AwaitGot(to.Group, 1, sim.ProgressWithin)
		s.Post.Immune = true
		if unsure := restoreBeside(s, to.Group, backup, 1); unsure != 0 {
			s.Failf("%d messages are in doubt", unsure)
		}
		s.AwaitGot(to.Group, 2, sim.ProgressWithin)

		// The sender's history has been broken once, so now it can't tell.
		restoreBeside(s, to.Group, backup, 4)
		ids := s.AwaitFailed(2)
		s.DeployPost(1)
		_, _ = s.Review(service.Review{Action: service.RetryFailed})
		s.BackOff()
		s.AwaitFailed(2)
		_, _ = s.Review(service.Review{Action: service.DiscardFailed, IDs: ids})
	}, Catches: []string{"mail to a kept receiver is turned back", "message that may have run is sent unasked"}},
)
