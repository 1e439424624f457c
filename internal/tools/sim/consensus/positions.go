package consensus

import "tagalong/internal/tools/sim/stage"

var _ = Stories.Tell(
	stage.Story{Name: "a deposed owner has more writes than the owner after it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		rejoin := s.Isolate(s.Owner)
		for range 20 {
			s.Begin(s.Owner, s.Put())
			s.Pass(ms)
		}
		s.Do(s.A, s.Put())
		s.Isolate(s.A)
		rejoin()
		s.Do(s.Owner, s.Dump())
		s.Do(s.B, s.Put())
	}, Catches: []string{"seq outranks ballot"}},
)
