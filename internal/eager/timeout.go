package eager

import "time"

// SetTimeout replaces the timeout that New was given.
func (c *Conn) SetTimeout(timeout time.Duration) error {
	return c.Control(func(fd uintptr) { giveUpWhenUnacknowledged(fd, timeout) })
}
