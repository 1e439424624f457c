package outbox

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

const heldUp = 1500 // three writes' worth of doubts

// holdUpMail leaves that many messages in the outbox, the first of which has failed.
func holdUpMail(s *stage.Stage) (to *sim.TrackedGroup) {
	to = s.AddReceiver()
	deployBusyPost(s)
	s.Mail(to, sim.Argument{Item: sim.Poison})
	s.AwaitFailed(1)
	s.Write(s.G.Group, "burst", sim.Argument{Key: to.Name, N: heldUp - 1})
	s.Pass(time.Second)
	return to
}

// mustDoubtAll demands that none of them is sent or lost, and that a new message goes.
func mustDoubtAll(s *stage.Stage, to *sim.TrackedGroup) {
	s.Post.Immune = true
	s.Mail(to, sim.Argument{})
	s.Pass(time.Second)
	var ids []string
	s.Await(sim.ProgressWithin, func() string {
		ids = nil
		for review := (service.Review{}); ; {
			page, _ := s.Review(review)
			for _, f := range page.Failed {
				ids = append(ids, f.ID)
			}
			if review.Cursor = page.Next; page.Next == "" {
				break
			}
		}
		if len(ids) != heldUp {
			return fmt.Sprintf("%d of %d messages are kept as ones that may have run", len(ids), heldUp)
		}
		return ""
	})
	s.AwaitGot(to.Group, 1, sim.ProgressWithin)
	s.Discard(to.Name, ids)
}

var _ = Stories.Tell(
	stage.Story{Name: "a group with a full outbox is recovered", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := holdUpMail(s)
		s.LoseForGood(s.Owner, s.A)
		_, err := s.RecoverAt(s.ByName["r1"], service.Recovery{Groups: []call.Group{s.G.Group}})
		s.MustWork(err)
		mustDoubtAll(s, to)
	}, Catches: []string{"a full outbox is doubted only in part"}},

	stage.Story{Name: "a loss is accepted with a full outbox", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to := holdUpMail(s)
		s.LoseAndAccept(s.D, func() {})
		mustDoubtAll(s, to)
	}},
)
