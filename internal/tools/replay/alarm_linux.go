package replay

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm is a punctual timer. Go on Linux rounds an idle process's sleep to whole milliseconds.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, err = a.file.SyscallConn()
	return a, err
}

// sleep may end early. It is false once the alarm is closed.
func (a *alarm) sleep(d time.Duration) bool {
	set := false
	return nil == a.raw.Read(func(fd uintptr) (rung bool) {
		if rung, set = set, true; !rung {
			// Setting it clears its last ring. An ordinary system call would wake the runtime's monitor thread.
			in := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}
			_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&in)), 0, 0, 0) // fails only for a bad argument
		}
		return rung
	})
}

func (a *alarm) close() { _ = a.file.Close() }
