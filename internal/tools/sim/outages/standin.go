package outages

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "one voter is out, and the others stop cleanly a minute apart, twice", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		s.Owner.Crash()
		for range 2 {
			s.Pass(time.Second)
			s.StopCleanly(s.A)
			s.Pass(time.Minute)
			s.StopCleanly(s.B)
			s.A.Start()
			s.B.Start()
			s.MustWriteAt(s.C, sim.FailOverWithin)
		}
	}, Catches: []string{"a peer that was away never attests"}},

	stage.Story{Name: "two voters stop cleanly, and the third dies before they start", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.StopCleanly(s.A)
		s.StopCleanly(s.B)
		s.Owner.Crash()
		s.A.Start()
		s.B.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}, Catches: []string{"peer that is restarting is away"}},

	stage.Story{Name: "a stopped disk runs on another machine beside the voter that was present, and then on its own beside the one that was away", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		s.Blind = true
		s.StopCleanly(s.B)
		s.Drop(stage.Anyone, stage.Anyone, wire.Enlist) // so that the group keeps it
		s.Pass(time.Minute)
		stopped := s.StopCleanly(s.A)
		whole := s.A.Watermark
		s.A.Watermark = env.Watermark{}
		for _, m := range s.Machines { // so that only the owner can expose it
			if m != s.Owner && m != s.B {
				s.Drop(m, s.A)
			}
		}
		s.A.Start()
		s.MustWriteAt(s.Owner, sim.FailOverWithin)
		s.Isolate(s.Owner)
		s.A.ReplaceDisk(stopped)
		s.A.Watermark = whole
		s.B.Start()
		s.A.Start()
		s.Pass(6 * time.Second)
		s.StandAndRead(s.A)
	}, Catches: []string{"a peer that was away attests for one that was present"}},
)
