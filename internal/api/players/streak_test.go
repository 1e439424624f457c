package players

import (
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func TestOnlyLastingRefusalsAskForAPause(t *testing.T) {
	a, now := NewLimits(schema.Players{CallsPerSecond: 10, CallBurst: 10}).Of("p"), time.Now()
	flood := func(length time.Duration) (refused, paused int) {
		for until := now.Add(length); now.Before(until); now = now.Add(10 * time.Millisecond) {
			if err := a.Spend(now); err != nil {
				if refused++; err.RetryAfter > 0 {
					paused++
				}
			}
		}
		return refused, paused
	}
	for range 2 {
		if refused, paused := flood(call.DefaultTimeout); refused == 0 || paused > 0 {
			t.Errorf("of a burst's %d refusals, %d asked for a pause", refused, paused)
		}
		flood(time.Second)
		if refused, paused := flood(time.Second); paused == 0 || paused < refused {
			t.Errorf("of a flood's %d refusals, %d asked for a pause", refused, paused)
		}
		now = now.Add(time.Second)
	}
}
