package replay

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const metronomeBeat = 200 * time.Microsecond

// sharpenTimers keeps every timer of the process, the radio's included, within a beat of its time.
// Left alone, Go on Linux rounds an idle process's sleep to whole milliseconds, and a call waits on three timers.
func sharpenTimers() (stop func(), err error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "metronome")
	stop = func() { _ = file.Close() }
	beat := unix.NsecToTimespec(int64(metronomeBeat))
	if err := unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Interval: beat, Value: beat}, nil); err != nil {
		stop()
		return nil, os.NewSyscallError("timerfd_settime", err)
	}
	go func() {
		for beats := make([]byte, 8); ; {
			if _, err := file.Read(beats); err != nil {
				return
			}
		}
	}()
	return stop, nil
}
