package sim

var _ = deploysStories.tell(story{"a write that never ran comes after a deploy, while a far site is out", causal, func(s *stage) {
	g := s.farAt(s.c)
	s.isolate(s.c, s.d)
	id := s.timedID(0)
	s.deployLavishly()
	g.mustDouble(g.callWith("", s.owner, "bump", gift, id))
}, nil})
