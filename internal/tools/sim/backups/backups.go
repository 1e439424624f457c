package backups

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "the date steps ahead during a backup", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.Crowd(s.G)
		s.Sleep(8 * time.Minute)
		s.Pass(8 * time.Second)
		s.Demand("keep counts", func(n *node.Node, done func(*call.Error)) {
			n.SetSetting(service.KeepCountsUntil, strconv.AppendInt(nil, s.WallMillis()+service.CountsKeptFor.Milliseconds(), 10), done)
		})
		s.Jump(time.Hour)
		for range 2 {
			s.Sleep(100 * time.Second)
			s.Pass(8 * time.Second)
		}
		if peers := s.PeersOf(s.G); peers < 70 {
			s.Failf("the group knows %d senders of 70 during the backup", peers)
		}
		if s.OutlastCounts(); s.PeersOf(s.G) != 0 {
			s.Failf("the group still knows %d senders after the backup", s.PeersOf(s.G))
		}
	}},
)
