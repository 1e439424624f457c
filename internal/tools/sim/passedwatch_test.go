package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = tell(
	story{"a watched group moves to a node that can't reach the watcher's entry", strict, func(s *stage) {
		s.watchAcross(func() {
			s.drop(s.a, s.c)
			s.drop(s.c, s.a)
			s.settleOn(s.a, s.owner, s.b)
		})
	}, []string{"a held read is passed on unannounced"}},

	story{"a held read is lost between its group's old owner and the new", strict, func(s *stage) {
		s.watchAcross(func() {
			s.after(time.Second, s.drop(s.owner, s.a, wire.Call))
			s.settleOn(s.a, s.owner, s.b)
		})
	}, nil},
)

// watchAcross demands that a read which c has held at the owner soon shows a write that follows a change of owner.
func (s *stage) watchAcross(change func()) {
	s.do(s.c, s.put())
	after := s.version()
	reply := s.watchAs(call.Caller{}, s.c, "dump", after, "")
	s.pass(500 * ms)
	change()
	s.do(s.a, s.put())
	if s.pass(3 * time.Second); reply.Version <= after {
		s.failf("three seconds after the write, the watch has got %+v", reply)
	}
}
