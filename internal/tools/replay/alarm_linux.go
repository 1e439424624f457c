package replay

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// alarm is a punctual timer. Go on Linux rounds an idle process's sleep to whole milliseconds.
type alarm struct {
	fd    int
	file  *os.File
	rings [8]byte
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &alarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm")}, nil
}

// set replaces the time at which it rings.
func (a *alarm) set(in time.Duration) {
	_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(in, 1)))}, nil) // fails only for a bad argument
}

// wait is false once the alarm is closed.
func (a *alarm) wait() bool {
	_, err := a.file.Read(a.rings[:])
	return err == nil
}

func (a *alarm) close() { _ = a.file.Close() }
