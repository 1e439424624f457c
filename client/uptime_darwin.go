package client

import (
	"time"

	"golang.org/x/sys/unix"
)

// uptime counts the time that the device has slept, which Go's monotonic clock here doesn't.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return time.Duration(now.Nano())
}
