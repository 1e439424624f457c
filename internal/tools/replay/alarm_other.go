//go:build !linux

package replay

import "time"

// alarm has nothing to do where Go's timers are punctual.
type alarm struct{}

func newAlarm() (*alarm, error)     { return &alarm{}, nil }
func (*alarm) expect(time.Duration) {}
func (*alarm) close()               {}
