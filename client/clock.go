package client

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

const (
	clockJitter = time.Second
	// leadLasts is the longest bound that a function may have.
	leadLasts = time.Hour
)

// A clock tells the cluster's time, whatever this device's date says.
type clock struct {
	start   time.Time            // of the Pool's monotonic clock, which stands still while the device sleeps
	uptime  func() time.Duration // which doesn't
	startMs atomic.Int64         // the cluster's time when the uptime was zero
	leadMs  atomic.Int64         // the same, by the latest time that an entry has told

	mu     sync.Mutex
	leadAt time.Duration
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

// latest is the time that a call says it was sent at. That shows an entry that it has been frozen, so such an entry must not set it back.
func (c *clock) latest() time.Time {
	return time.UnixMilli(max(c.startMs.Load(), c.leadMs.Load()) + c.uptime().Milliseconds())
}

// newID mints a UUIDv7 on the cluster's clock, which uuid.NewV7 can't be given.
func (c *clock) newID() string {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(c.now().UnixMilli())<<16|0x7000|binary.BigEndian.Uint64(id[:])&0xfff)
	return id.String()
}
