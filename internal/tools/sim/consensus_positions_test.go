package sim

var _ = consensusStories.tell(
	story{"a deposed owner has more writes than the owner after it", strict, func(s *stage) {
		rejoin := s.isolate(s.owner)
		for range 20 {
			s.begin(s.owner, s.put())
			s.pass(ms)
		}
		s.do(s.a, s.put())
		s.isolate(s.a)
		rejoin()
		s.do(s.owner, s.dump())
		s.do(s.b, s.put())
	}, []string{"seq outranks ballot"}},
)
