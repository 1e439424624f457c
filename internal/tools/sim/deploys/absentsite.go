package deploys

import "tagalong/internal/tools/sim/stage"

var _ = Stories.Tell(stage.Story{Name: "a write that never ran comes after a deploy, while a far site is out", Kind: stage.Causal, Play: func(s *stage.Stage) {
	g := s.FarAt(s.C)
	s.Isolate(s.C, s.D)
	id := s.TimedID(0)
	deployLavishly(s)
	mustDouble(g, g.CallWith("", s.Owner, "bump", stage.Gift, id))
}})
