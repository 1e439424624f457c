package overload

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAnOwnerBuildsNoMorePartsThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		const exports, partBytes, room = 30, 500_000, 4 << 20
		s.Shrink(s.Owner)
		s.SettleOn(s.Owner, s.A, s.B)
		large, later := s.Put(), s.Put()
		large.Arg.Value, later.Arg.Value = new(strings.Repeat("x", partBytes)), new("written meanwhile")
		s.Do(s.Owner, large)
		s.Pass(time.Second)
		lift, ended, builtAtOnce := s.Hold(stage.Anyone, s.Owner, wire.Ack), 0, 0
		s.ByName["r1"].Process.Post(func() {
			for range exports {
				s.ByName["r1"].Process.Node.Export(s.G.Group, func(part []byte, err *call.Error) {
					if err != nil {
						return
					}
					if ended++; !bytes.Contains(part, []byte(*later.Arg.Value)) {
						builtAtOnce++
					}
				})
			}
		})
		s.Pass(40 * ms)
		s.Stranger().Attempt(later, s.Owner, 3*time.Second, func(call.Reply) {})
		s.Pass(40 * ms)
		lift()
		if s.Pass(3 * time.Second); ended != exports || builtAtOnce > room/partBytes+1 {
			s.Failf("%d of %d exports ended, and %d were built at once", ended, exports, builtAtOnce)
		}
	})
}
