package sim

import "time"

var _ = timeStories.tell(story{"a write is repeated after it is forgotten, when its method has become a read", strict, func(s *stage) {
	first := s.add(0)
	s.do(s.owner, first)
	s.sleep(11 * time.Minute)
	s.do(s.owner, s.add(0))
	s.demand("deploy", deployment("kv", frozenRelease))
	s.pass(time.Second)
	s.do(s.owner, first)
	s.demand("deploy", deployment("kv", 1))
}, []string{"a failed read denies a forgotten write"}})
