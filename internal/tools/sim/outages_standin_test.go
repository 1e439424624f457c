package sim

import (
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/wire"
)

var _ = outagesStories.tell(
	story{"one voter is out, and the others stop cleanly a minute apart, twice", strict, func(s *stage) {
		s.keepsMemory = true
		s.owner.crash()
		for range 2 {
			s.pass(time.Second)
			s.stopCleanly(s.a)
			s.pass(time.Minute)
			s.stopCleanly(s.b)
			s.a.start()
			s.b.start()
			s.mustWriteAt(s.c, failOverWithin)
		}
	}, []string{"a peer that was away never attests"}},

	story{"two voters stop cleanly, and the third dies before they start", strict, func(s *stage) {
		s.remember()
		s.stopCleanly(s.a)
		s.stopCleanly(s.b)
		s.owner.crash()
		s.a.start()
		s.b.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"peer that is restarting is away"}},

	story{"a stopped disk runs on another machine beside the voter that was present, and then on its own beside the one that was away", strict, func(s *stage) {
		s.remember()
		s.blind = true
		s.stopCleanly(s.b)
		s.drop(anyone, anyone, wire.Enlist) // so that the group keeps it
		s.pass(time.Minute)
		stopped := s.stopCleanly(s.a)
		whole := s.a.watermark
		s.a.watermark = env.Watermark{}
		for _, m := range s.machines { // so that only the owner can expose it
			if m != s.owner && m != s.b {
				s.drop(m, s.a)
			}
		}
		s.a.start()
		s.mustWriteAt(s.owner, failOverWithin)
		s.isolate(s.owner)
		s.a.replaceDisk(stopped)
		s.a.watermark = whole
		s.b.start()
		s.a.start()
		s.pass(6 * time.Second)
		s.standAndRead(s.a)
	}, []string{"a peer that was away attests for one that was present"}},
)

func TestCleanStopsByTheSecondReleaseBesideAnOutageStopNoGroup(t *testing.T) {
	t.Parallel()
	mustShow(t, "upgrade-beside-outage-stops-groups", "stuck: after 6s, put", story{kind: strict, play: func(s *stage) {
		s.keepsMemory = true
		s.owner.crash()
		s.pass(time.Second)
		unnoticed := s.isolate(s.a) // that release takes no note of a peer's stop
		s.stopCleanly(s.a)
		s.stopCleanly(s.b)
		unnoticed()
		s.a.start()
		s.b.start()
		s.mustWriteAt(s.c, failOverWithin)
	}})
}
