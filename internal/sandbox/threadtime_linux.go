package sandbox

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadTime is how long this thread has computed. The call is raw, or Go could give the turn's processor away during it.
func threadTime() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // can't fail for this clock
	return time.Duration(t.Nano())
}
