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

// UsedCPU is that of the process.
func UsedCPU() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}
