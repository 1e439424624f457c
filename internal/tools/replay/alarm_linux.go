package replay

import (
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	alarmTick = 200 * time.Microsecond
	// timerSetup allows for the time between expect and the setting of the timer that it announces.
	timerSetup = 20 * time.Microsecond
)

// alarm makes Go's timers punctual, the client's among them, by waking the runtime when one is due.
// Left alone, Go on Linux rounds an idle process's sleep to whole milliseconds, and a call waits on three timers.
type alarm struct {
	fd     int
	file   *os.File
	origin time.Time

	mu     sync.Mutex
	due    []time.Duration // whole ticks from origin, in order
	closed bool
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{fd: fd, file: os.NewFile(uintptr(fd), "alarm"), origin: time.Now()}
	go func() {
		for rings := make([]byte, 8); ; {
			if _, err := a.file.Read(rings); err != nil {
				return
			}
			a.mu.Lock()
			past, _ := slices.BinarySearch(a.due, time.Since(a.origin))
			a.due = slices.Delete(a.due, 0, past)
			a.set()
			a.mu.Unlock()
		}
	}()
	return a, nil
}

// expect announces a timer that is about to be set for this long.
func (a *alarm) expect(wait time.Duration) {
	at := (time.Since(a.origin) + wait + timerSetup).Truncate(alarmTick) + alarmTick
	a.mu.Lock()
	defer a.mu.Unlock()
	if i, known := slices.BinarySearch(a.due, at); !known {
		if a.due = slices.Insert(a.due, i, at); i == 0 {
			a.set()
		}
	}
}

func (a *alarm) set() {
	if len(a.due) > 0 && !a.closed {
		wait := max(a.due[0]-time.Since(a.origin), 1)
		_ = unix.TimerfdSettime(a.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil) // fails only for a bad argument
	}
}

func (a *alarm) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	_ = a.file.Close()
}
