package outbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a broadcast fails, and its sender writes to a sound receiver", Kind: stage.Strict, Play: func(s *stage.Stage) {
	hub := call.Group{Function: "news", Name: "hub"}
	s.DeployAs("news", "news", function.AnyPlayer)
	s.Write(hub, "broadcast", sim.Argument{N: 1500})
	s.Pass(10 * time.Second)
	for range 3 {
		heard := s.Stats["news heard"]
		s.Write(hub, "tell", sim.Argument{})
		if !s.Within(time.Second, func() bool { return s.Stats["news heard"] > heard }) {
			s.Failf("the message waits for those to other receivers")
		}
		s.Pass(300 * ms)
	}
}, Catches: []string{"a search for messages waits for the next wake"}})
