package deploys

import "tagalong/internal/tools/sim/stage"

var _ = Stories.Tell(stage.Story{Name: "slow runs meet moves, deploys and expiry at random", Kind: stage.Strict, Play: func(s *stage.Stage) { s.PlayLottery(s.Owner, s.A) }})
