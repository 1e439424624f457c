//go:build !linux

package replay

import "time"

// alarm is a plain timer where Go's are punctual.
type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) { return &alarm{time.NewTimer(unset), make(chan struct{})}, nil }

func (a *alarm) close() { close(a.closed) }

func (a *alarm) sleep(d time.Duration) bool {
	a.timer.Reset(d)
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}
