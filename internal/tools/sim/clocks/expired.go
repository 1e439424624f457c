package clocks

import (
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a write is repeated after it is forgotten, when its method has become a read", Kind: stage.Strict, Play: func(s *stage.Stage) {
	first := s.Add(0)
	s.Do(s.Owner, first)
	s.Sleep(11 * time.Minute)
	s.Do(s.Owner, s.Add(0))
	s.Demand("deploy", sim.Deployment("kv", sim.FrozenRelease))
	s.Pass(time.Second)
	s.Do(s.Owner, first)
	s.Demand("deploy", sim.Deployment("kv", 1))
}, Catches: []string{"a failed read denies a forgotten write"}})
