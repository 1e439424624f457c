package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = watchesStories.tell([]story{
	{"a watch outlives a move or the owner's death, and tells of the next write at once", strict, func(s *stage) {
		watcher, watch, told := s.newClient(s.c), s.dump(), false
		s.as(watcher, s.c, s.dump())
		watch.watch = true
		watcher.attempt(watch, s.c, time.Second, func(reply call.Reply) { told = reply.Err == nil })
		s.pass(100 * ms)
		pick(s.rand, func() {}, s.owner.crash, func() { s.voter(s.g, s.d, s.a, s.b) })()
		s.pass(s.upTo(time.Second))
		s.stranger().must(s.put(), s.d, failOverWithin)
		if !s.within(time.Second, func() bool { return told }) {
			s.failf("the watcher has heard nothing a second after the write")
		}
	}, nil},
}...)
