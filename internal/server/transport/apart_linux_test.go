package transport

import (
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

func TestAFrameFromAnotherMachineMayLieUnreadForItsDelay(t *testing.T) {
	const roundTrip = 6 * time.Millisecond
	a, b := pair(t, delayed(map[string]time.Duration{"b": roundTrip}), func(c *Config) { c.Conditions.apart = true })
	b.inTurn(func() {
		if path := b.peer("a").links[env.Prompt].conn.path; path.sameClock || path.timeout() != roundTrip/2 {
			t.Errorf("a frame may lie for %v", path.timeout())
		}
	})
	for range 20 {
		sent := loop.Now()
		a.say("b", "frame")
		if took := b.expect("a", "frame").at - sent; took < roundTrip/2 {
			t.Errorf("a frame came after %v", took)
		}
	}
}
