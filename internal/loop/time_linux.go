package loop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls here can't block, so they are raw: an ordinary one would wake the runtime's monitor thread.

// Now is the time since the machine started, the same for all its processes. Unlike Go's clock, it counts suspension.
func Now() time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// alarm is a timerfd, because Go's timers round an idle process's sleep to whole milliseconds.
type alarm struct {
	fd   int
	file *os.File
}

func newAlarm(ring func()) (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{fd, os.NewFile(uintptr(fd), "alarm")}
	var raw syscall.RawConn
	if raw, err = a.file.SyscallConn(); err != nil {
		return nil, err
	}
	// The poller is edge-triggered and each expiry is an edge, so the timer need never be read.
	go func() { _ = raw.Read(func(uintptr) bool { ring(); return false }) }()
	return a, nil
}

func (a *alarm) set(at time.Duration) {
	var spec unix.ItimerSpec
	if at != Never {
		spec.Value = unix.NsecToTimespec(int64(at))
	}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(a.fd), unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

func (a *alarm) close() { _ = a.file.Close() }
