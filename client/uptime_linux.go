package client

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uptime counts the time that the device has slept, which Go's monotonic clock here doesn't.
// Every call reads it, and an ordinary system call would wake the runtime's monitor thread each time.
func uptime() time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0) // fails only for an unknown clock
	return time.Duration(now.Nano())
}
