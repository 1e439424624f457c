package outages

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// swamp slows b's disk until its frames say so.
func swamp(s *stage.Stage) (end func()) {
	usual := s.B.DiskLag
	s.B.DiskLag = 400 * ms
	for range 30 {
		s.Do(s.Owner, s.Put())
		s.Pass(100 * ms)
	}
	return s.Once(func() { s.B.DiskLag = usual })
}

var _ = Stories.Tell(
	stage.Story{Name: "a swamped voter is spared most updates, and is caught up with no further call", Kind: stage.Strict, Play: func(s *stage.Stage) {
		const writes = 300
		swamp(s)
		before := stage.Status(s.B).Messages["update"]
		for range writes {
			s.Begin(s.Owner, s.Put())
			s.Pass(3 * ms)
		}
		s.Pass(2 * time.Second)
		if sent := stage.Status(s.B).Messages["update"] - before; sent > writes/3 {
			s.Failf("b was sent %d updates", sent)
		}
		s.Do(s.Owner, s.Put())
		s.Await(sim.ProgressWithin, func() string {
			if s.B.Disk.VoterOf(s.G.Group).Header.Position != s.Owner.Disk.VoterOf(s.G.Group).Header.Position {
				return "b stays behind"
			}
			return ""
		})
	}, Catches: []string{"a swamped voter is sent everything", "a replica that is left behind stays behind"}},

	stage.Story{Name: "a commit needs a swamped voter", Kind: stage.Strict, Play: func(s *stage.Stage) {
		swamp(s)
		s.Isolate(s.A)
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
	}},
)
