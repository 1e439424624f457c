package eager

import "time"

// SetPatience replaces the patience that New was given.
func (c *Conn) SetPatience(patience time.Duration) error {
	return c.Control(func(fd uintptr) { giveUpWhenUnacknowledged(fd, patience) })
}
