package loop

import (
	"io"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now is the time since the machine started, the same for all its processes. Unlike Go's clock, it counts suspension.
//
// Reading that clock takes a system call, so Now goes by Go's clock from an anchor. A suspension shows as
// the date running ahead of Go's clock, and then, or when the date is stepped, the anchor is set anew.
func Now() time.Duration {
	for {
		a := anchored.Load()
		now := time.Now()
		elapsed := now.Sub(a.at)
		if drift := time.Duration(now.UnixNano()-a.date) - elapsed; drift.Abs() < time.Millisecond {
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

// alarm is a timerfd, because Go's timers round an idle process's sleep to whole milliseconds.
type alarm struct {
	fd   int
	file io.Closer
}

func newAlarm(ring func()) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &alarm{fd, OnSignal(fd, ring)}, nil
}

// OnSignal takes over a non-blocking timerfd, eventfd or epoll descriptor, and calls f, on one goroutine, at first and
// then whenever it is signalled. Go's poller is edge-triggered, so it need never be read. Closing waits for f to return.
func OnSignal(fd int, f func()) io.Closer {
	file := os.NewFile(uintptr(fd), "signal")
	raw, _ := file.SyscallConn() // fails only for a nil file
	go func() { _ = raw.Read(func(uintptr) bool { f(); return false }) }()
	return file
}

// set makes a raw system call, as an ordinary one would wake the runtime's monitor thread.
func (a *alarm) set(at time.Duration) {
	var spec unix.ItimerSpec
	if at != Never {
		spec.Value = unix.NsecToTimespec(int64(at))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

func (a *alarm) close() { _ = a.file.Close() }
