package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

func TestAnOwnerBuildsNoMorePartsThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		const exports, partBytes, room = 30, 500_000, 4 << 20
		s.shrink(s.owner)
		s.settleOn(s.owner, s.a, s.b)
		large, later := s.put(), s.put()
		large.arg.Value, later.arg.Value = new(strings.Repeat("x", partBytes)), new("written meanwhile")
		s.do(s.owner, large)
		s.pass(time.Second)
		lift, ended, builtAtOnce := s.hold(anyone, s.owner, wire.Ack), 0, 0
		s.byName["r1"].process.post(func() {
			for range exports {
				s.byName["r1"].process.node.Export(s.g.Group, func(part []byte, err *call.Error) {
					if err != nil {
						return
					}
					if ended++; !bytes.Contains(part, []byte(*later.arg.Value)) {
						builtAtOnce++
					}
				})
			}
		})
		s.pass(40 * ms)
		s.stranger().attempt(later, s.owner, 3*time.Second, func(call.Reply) {})
		s.pass(40 * ms)
		lift()
		if s.pass(3 * time.Second); ended != exports || builtAtOnce > room/partBytes+1 {
			s.failf("%d of %d exports ended, and %d were built at once", ended, exports, builtAtOnce)
		}
	})
}
