package lanes

import (
	"time"

	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(stage.Story{Name: "a voter's machine crashes, and the survey of one of its voters is held up", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Blind, s.KeepsMemory = false, false
	s.Drop(s.Owner, s.C, wire.Polled)
	s.Drop(s.A, s.C, wire.Polled)
	s.Pass(2 * time.Second)
	s.Restart(s.C)
	if s.Pass(10 * time.Second); stage.Status(s.C).UnderStrength == 0 {
		s.Failf("the node says that all is well")
	}
}, Catches: []string{"one lane ends the survey of all"}})

// The simulator ends a turn that the hub waits for. So the write is answered only if no tick, and so no beat, passes a lane that is out.
var _ = Stories.Tell(stage.Story{Name: "an owner's lanes return only when they are waited for", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Owner.SlowLanes = time.Hour
	s.MustWriteAt(s.Owner, 500*ms)
	s.Owner.SlowLanes = 0
}})
