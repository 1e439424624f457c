package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/turn"
)

func TestWritesBehindASlowOneAtASiteWaitForNoTick(t *testing.T) {
	t.Parallel()
	story{kind: causal, play: func(s *stage) {
		const writes = 20
		s.openFar(s.g.Group, s.c)
		s.slowCalls, s.slowTime = 1, ms
		answered := 0
		for range writes {
			s.stranger().attempt(withNoID(s.put()), s.c, 3*time.Second, func(reply call.Reply) {
				if reply.Err == nil && reply.Node == s.c.Name {
					answered++
				}
			})
		}
		if s.pass(writes * turn.Tick / 4); answered < writes {
			s.failf("the site has answered %d writes of %d", answered, writes)
		}
		s.slowCalls = 0
	}}.takeAll(t)
}
