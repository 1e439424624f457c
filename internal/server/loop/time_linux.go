package loop

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDrift is how far Now may be from the kernel's clock.
const maxDrift = time.Millisecond

// Now is the time since the machine started, the same for all its processes. Unlike Go's clock, it counts suspension.
//
// Reading that clock takes a system call, so Now goes by Go's clock from an anchor. A suspension shows as
// the date running ahead of Go's clock, and then, or when the date is stepped, the anchor is set anew.
func Now() time.Duration {
	for {
		a := anchored.Load()
		now := time.Now()
		elapsed := now.Sub(a.at)
		if drift := time.Duration(now.UnixNano()-a.date) - elapsed; drift.Abs() < maxDrift {
			return a.sinceBoot + elapsed
		}
		fresh := newAnchor()
		fresh.sinceBoot = max(fresh.sinceBoot, a.sinceBoot+fresh.at.Sub(a.at)) // never backwards
		anchored.CompareAndSwap(a, fresh)
	}
}

type anchor struct {
	at        time.Time
	date      int64 // at, in Unix nanoseconds
	sinceBoot time.Duration
}

var anchored atomic.Pointer[anchor]

func init() { anchored.Store(newAnchor()) }

// newAnchor keeps the tightest of a few readings, since any one may be interrupted.
func newAnchor() *anchor {
	best, tightest := &anchor{}, Never
	for range 5 {
		before, at := sinceBoot(), time.Now()
		if spread := sinceBoot() - before; spread < tightest {
			*best, tightest = anchor{at, at.UnixNano(), before}, spread
		}
	}
	return best
}

func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now)
	return time.Duration(now.Nano())
}

// UsedCPU is that of the process. The call is raw, as an ordinary one would wake the runtime's monitor thread.
func UsedCPU() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	return time.Duration(used.Nano())
}
