package eager

import "errors"

// Nothing but Go's poller watches a socket here, so there is never a Poller, nor a detached Conn.

// Poller is as on Linux.
type Poller struct{}

// NewPoller works on Linux alone.
func NewPoller() (*Poller, error) { return nil, errors.ErrUnsupported }

// Descriptor is as on Linux.
func (*Poller) Descriptor() int { return -1 }

// Poll is as on Linux.
func (*Poller) Poll(ready []Ready) []Ready { return ready }

// Close is as on Linux.
func (*Poller) Close() {}

func (*Poller) add(*Conn, Reader) error { return errors.ErrUnsupported }
func (*Poller) remove(*Conn)            {}

// Detach works on Linux alone.
func (*Conn) Detach() error { return errors.ErrUnsupported }
func (*Conn) attach() error { return errors.ErrUnsupported }

// SpareAcks is as on Linux.
func (*Conn) SpareAcks() {}

// Acknowledge is as on Linux.
func (*Conn) Acknowledge() {}

// DelayAcks is as on Linux.
func (*Conn) DelayAcks() {}

func (*Conn) readSparing(fd uintptr, buffer []byte) (int, error) { return readNow(fd, buffer) }
func (*Conn) dropKeptByte(uintptr)                               {}
