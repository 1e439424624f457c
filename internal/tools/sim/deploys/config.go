package deploys

import "tagalong/internal/tools/sim/stage"

var _ = Stories.Tell(stage.Story{Name: "the config changes amid moves, cuts and crashes", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.PlayConfig()
}, Catches: []string{"a watch is run again only for a write"}})
