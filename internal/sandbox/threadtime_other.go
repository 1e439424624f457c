//go:build !linux

package sandbox

import (
	"time"

	"golang.org/x/sys/unix"
)

// threadTime is how long this thread has computed.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // can't fail for this clock
	return time.Duration(t.Nano())
}
