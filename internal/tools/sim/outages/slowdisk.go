package outages

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a voter's disk turns slow, and its status says so", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.B.DiskLag = 300 * ms
	s.Await(40*time.Second, func() string {
		if s.Do(s.Owner, s.Put()); stage.Status(s.B).SyncMicros < 30_000 {
			return "the disk still looks quick"
		}
		return ""
	})
	s.B.DiskLag = 0
}})
