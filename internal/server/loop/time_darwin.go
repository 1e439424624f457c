package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// Now is the time since the machine started, the same for all its processes. Unlike Go's clock, it counts suspension.
func Now() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now)
	return time.Duration(now.Nano())
}

// alarm is a Go timer, which kqueue makes precise.
type alarm struct{ timer *time.Timer }

func newAlarm(ring func()) (*alarm, error) { return &alarm{time.AfterFunc(Never, ring)}, nil }

func (a *alarm) set(at time.Duration) { a.timer.Reset(at - Now()) }

func (a *alarm) close() { a.timer.Stop() }
