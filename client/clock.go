package client

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	clockJitter = time.Second
	// timeKeeps is how soon after it was asked for a Pong or a Welcome must come for its time to count. A later one may be as old as a pause of either side.
	timeKeeps = 5 * time.Second
	// leadLasts is the longest bound that a function may have.
	leadLasts = time.Hour
)

// A clock tells the cluster's time, whatever this device's date says.
type clock struct {
	start   time.Time            // of the Pool's monotonic clock, which stands still while the device sleeps
	uptime  func() time.Duration // which doesn't
	startMs atomic.Int64         // the cluster's time when the uptime was zero
	leadMs  atomic.Int64         // the same, by the latest time that an entry has told

	witnessed atomic.Bool // two nodes have told the time

	mu     sync.Mutex
	leadAt time.Duration
	teller string // the first node to tell the time on a socket
}

// noTime is sent by a client that can't vouch for any. The zero time would have the entry go by the request ID's date.
var noTime = time.UnixMilli(1)

// hear takes the word of a node whose name is known.
func (c *clock) hear(node string, unixMs int64) {
	c.set(unixMs)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.teller = cmp.Or(c.teller, node); node != c.teller {
		c.witnessed.Store(true)
	}
}

// set takes an entry's word.
func (c *clock) set(unixMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	uptime := c.uptime()
	start := unixMs - uptime.Milliseconds()
	if c.startMs.Store(start); start > c.leadMs.Load()-clockJitter.Milliseconds() || uptime-c.leadAt > leadLasts {
		c.leadMs.Store(start)
		c.leadAt = uptime
	}
}

func (c *clock) now() time.Time { return time.UnixMilli(c.startMs.Load() + c.uptime().Milliseconds()) }

// latest is the time by the entry that is furthest ahead, since one that has been frozen must not set it back.
func (c *clock) latest() time.Time {
	return time.UnixMilli(max(c.startMs.Load(), c.leadMs.Load()) + c.uptime().Milliseconds())
}

// sentAt is the time that a call says it was sent at, which shows an entry that it has been frozen.
// One node's word won't do, since that may be the frozen one.
func (c *Client) sentAt(r *route) time.Time {
	switch clock := &c.pool.web.clock; {
	case clock.witnessed.Load():
		return clock.latest()
	case c.hasStandby(r):
		return noTime
	default:
		return clock.sentAlone()
	}
}

// sentAlone is sentAt for those who have no second node to hear. The device's own date stands in for that.
func (c *clock) sentAlone() time.Time {
	if latest := c.latest(); time.Since(latest).Abs() <= clockJitter {
		return latest
	}
	return noTime
}
