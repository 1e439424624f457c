package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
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

var _ = tell(story{"one of three voters is dead, another is slow, and the third is killed", strict, func(s *stage) {
	s.restartBesideASlowVoter(s.a.crash)
	s.mustWriteAt(s.a, failOverWithin)
}, nil})

func TestACleanStopCostsNoMoreThanAKill(t *testing.T) {
	knownbug.Shows(t, "missed-roll-call-stops-group", func() (stopped error) {
		failure := story{kind: strict, play: func(s *stage) {
			s.restartBesideASlowVoter(func() { s.stopCleanly(s.a) })
			s.pass(failOverWithin)
			reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.put(), s.a, time.Second, then) })
			if reply.Err != nil {
				stopped = fmt.Errorf("with two voters of three up: %w", reply.Err)
			}
		}}.take(1)
		if failure != "" {
			t.Fatal(failure)
		}
		return stopped
	})
}
