package transport

import (
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

func TestABulkFrameHasAPacedLoopReadItsPromptOnes(t *testing.T) {
	nearAndFar(t, func(t *testing.T, distance func(*Config)) {
		a, b := pair(t, distance)
		a.until("it is paced", func() bool {
			paced, _ := a.cfg.Loop.Pace(time.Hour, 0, loop.Never)
			return paced
		})
		b.say("a", "hasty")
		time.Sleep(5 * time.Millisecond) // a loop that has just looked at its sockets doesn't look again
		b.meet(a)
		b.inTurn(func() { b.Send("a", env.Bulk, []byte("ring")) })
		if first, second := a.next().frame, a.next().frame; first != "hasty" && second != "hasty" {
			t.Errorf("got %q and %q", first, second)
		}
	})
}
