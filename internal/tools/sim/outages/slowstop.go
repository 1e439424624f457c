package outages

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// restartBesideASlowVoter ends a and starts it again, while the owner is dead and b is too busy to answer a roll call.
func restartBesideASlowVoter(s *stage.Stage, end func()) {
	s.KeepsMemory = true
	s.Restart(s.A)
	s.Pass(5 * time.Second)
	s.Owner.Crash()
	s.Pass(time.Second)
	lift := s.Hold(s.B, s.A, wire.Note)
	end()
	lift()
	s.A.Start()
}

var _ = Stories.Tell(stage.Story{Name: "one of three voters is dead, another is slow, and the third is killed", Kind: stage.Strict, Play: func(s *stage.Stage) {
	restartBesideASlowVoter(s, s.A.Crash)
	s.MustWriteAt(s.A, sim.FailOverWithin)
}}, stage.Story{Name: "one of three voters is dead, another is slow, and the third is stopped cleanly", Kind: stage.Strict, Play: func(s *stage.Stage) {
	restartBesideASlowVoter(s, func() { s.StopCleanly(s.A) })
	s.MustWriteAt(s.A, sim.FailOverWithin)
}, Catches: []string{"peer that is late for the roll call is away"}})
