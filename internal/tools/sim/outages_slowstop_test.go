package sim

import (
	"time"

	"tagalong/internal/wire"
)

// restartBesideASlowVoter ends a and starts it again, while the owner is dead and b is too busy to answer a roll call.
func (s *stage) restartBesideASlowVoter(end func()) {
	s.keepsMemory = true
	s.restart(s.a)
	s.pass(5 * time.Second)
	s.owner.crash()
	s.pass(time.Second)
	lift := s.hold(s.b, s.a, wire.Note)
	end()
	lift()
	s.a.start()
}

var _ = outagesStories.tell(story{"one of three voters is dead, another is slow, and the third is killed", strict, func(s *stage) {
	s.restartBesideASlowVoter(s.a.crash)
	s.mustWriteAt(s.a, failOverWithin)
}, nil}, story{"one of three voters is dead, another is slow, and the third is stopped cleanly", strict, func(s *stage) {
	s.restartBesideASlowVoter(func() { s.stopCleanly(s.a) })
	s.mustWriteAt(s.a, failOverWithin)
}, []string{"peer that is late for the roll call is away"}})
