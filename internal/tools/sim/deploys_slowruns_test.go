package sim

var _ = deploysStories.tell(story{"slow runs meet moves, deploys and expiry at random", strict, func(s *stage) { s.playLottery(s.owner, s.a) }, nil})
