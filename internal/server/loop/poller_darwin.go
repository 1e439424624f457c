package loop

import (
	"errors"
	"time"
)

// poller is only a Go timer, which kqueue makes precise.
type poller struct {
	timer         *time.Timer
	deferredUntil time.Duration
}

func newPoller(ring func()) (*poller, error) { return &poller{timer: time.AfterFunc(Never, ring)}, nil }

func (*poller) watch(int, time.Duration, func()) (func(), error) { return nil, errors.ErrUnsupported }
func (*poller) poll(time.Duration) bool                          { return false }
func (*poller) mute()                                            {}
func (p *poller) sleep(until time.Duration) bool                 { p.timer.Reset(until - Now()); return true }
func (p *poller) close()                                         { p.timer.Stop() }
