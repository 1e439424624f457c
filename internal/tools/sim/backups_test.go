package sim

import (
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

var _ = backupsStories.tell(
	story{"the date steps ahead during a backup", posting, func(s *stage) {
		s.crowd(s.g)
		s.sleep(8 * time.Minute)
		s.pass(8 * time.Second)
		s.demand("keep counts", func(n *node.Node, done func(*call.Error)) {
			n.SetSetting(service.KeepCountsUntil, strconv.AppendInt(nil, s.wallMillis()+service.CountsKeptFor.Milliseconds(), 10), done)
		})
		s.jump(time.Hour)
		for range 2 {
			s.sleep(100 * time.Second)
			s.pass(8 * time.Second)
		}
		if peers := s.peersOf(s.g); peers < 70 {
			s.failf("the group knows %d senders of 70 during the backup", peers)
		}
		if s.outlastCounts(); s.peersOf(s.g) != 0 {
			s.failf("the group still knows %d senders after the backup", s.peersOf(s.g))
		}
	}, nil},
)
