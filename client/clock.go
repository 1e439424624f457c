package client

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// A clock tells the cluster's time, whatever this device's date says.
type clock struct {
	start   time.Time            // of the Pool's monotonic clock, which stands still while the device sleeps
	uptime  func() time.Duration // which doesn't
	startMs atomic.Int64         // the cluster's time when the uptime was zero
}

func (c *clock) set(unixMs int64) { c.startMs.Store(unixMs - c.uptime().Milliseconds()) }
func (c *clock) now() time.Time   { return time.UnixMilli(c.startMs.Load() + c.uptime().Milliseconds()) }

// newID mints a UUIDv7 on the cluster's clock, which uuid.NewV7 can't be given.
func (c *clock) newID() string {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(c.now().UnixMilli())<<16|0x7000|binary.BigEndian.Uint64(id[:])&0xfff)
	return id.String()
}
