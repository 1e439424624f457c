package transport

import (
	"slices"
	"time"

	"tagalong/internal/server/loop"
)

// A bare acknowledgement costs the machines and the network about what a frame does. So those of a prompt connection wait
// for a frame to ride on, for as long as the kernel lets them (journal/decisions/call-cost/bare-acknowledgements.md).
const (
	// mostOwed frames are acknowledged at once. A sender's congestion window may be no larger.
	mostOwed = 4
	// The kernel's delay runs out between these, and it then stops delaying until it is told again.
	shortestAckDelay, longestAckDelay = 35 * time.Millisecond, 50 * time.Millisecond
	sweepEvery                        = 10 * time.Millisecond
)

// owed is what a polled connection has read since it last sent anything.
type owed struct {
	frames int
	since  time.Duration // or zero
	listed bool
}

// owing lists the connections whose delay may yet run out.
type owing struct {
	conns   []*conn
	sweptAt time.Duration
}

// afterRead follows each time that a connection has been read dry.
func (o *owing) afterRead(c *conn) {
	if c.owed.frames >= mostOwed {
		c.socket.Acknowledge()
		c.owed.frames, c.owed.since = 0, 0
	} else if c.owed.since == 0 {
		c.owed.since = loop.Now()
	}
	if !c.owed.listed {
		c.owed.listed, o.conns = true, append(o.conns, c)
	}
}

// settleAcks comes before each write, or in place of one that was too long in coming.
func (c *conn) settleAcks() {
	if c.owed.since != 0 && loop.Now()-c.owed.since > shortestAckDelay {
		c.socket.DelayAcks()
	}
	c.owed.frames, c.owed.since = 0, 0
}

// sweep needs no timer: a node that has frames worth saving has turns.
func (o *owing) sweep() {
	now := loop.Now()
	if now-o.sweptAt < sweepEvery {
		return
	}
	o.sweptAt = now
	o.conns = slices.DeleteFunc(o.conns, func(c *conn) bool {
		if now-c.owed.since > longestAckDelay {
			c.settleAcks()
		}
		c.owed.listed = c.owed.since != 0
		return !c.owed.listed
	})
}
