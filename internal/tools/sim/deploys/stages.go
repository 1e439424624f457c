package deploys

import "tagalong/internal/tools/sim/stage"

var _ = Stories.Tell(stage.Story{Name: "releases are staged amid moves, cuts and crashes", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.PlayStages()
}, Catches: []string{"a release goes live in part", "staged code migrates", "a staged method is called on the stable code"}})
