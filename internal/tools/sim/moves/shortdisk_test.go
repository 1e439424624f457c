package moves

import (
	"testing"
	"time"

	"tagalong/internal/node/placement"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAnOwnerThatIsShortOfDiskGivesAwayAGroupThatGrowsByCalls(t *testing.T) {
	t.Parallel()
	growAtShortOwner(func(s *stage.Stage, d time.Duration) {
		for until := s.Now + d; s.Now < until; s.Pass(time.Second / 2) {
			s.Write(s.G.Group, "send", sim.Argument{Key: "other"})
		}
	}).TakeAll(t)
}

func TestAnOwnerThatIsShortOfDiskGivesAwayAGroupThatGrowsByMessages(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "short-edge-keeps-groups-that-nobody-calls", "the short owner keeps", growAtShortOwner(mailFor))
}

func growAtShortOwner(growFor func(*stage.Stage, time.Duration)) stage.Story {
	return stage.Story{Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Policy = placement.Follow // the stage's own policy sheds nothing
		s.Restart(s.Owner)
		s.Pass(5 * time.Second)
		s.SettleOn(s.Owner, s.A, s.B)
		s.Owner.DiskShort = true
		if growFor(s, 30*time.Second); s.Owner.Disk.VoterOf(s.G.Group) != nil {
			s.Failf("the short owner keeps the group")
		}
	}}
}
