package wire

// More marks the end of a stored record's first layout, and reports whether later fields follow.
// The record must be alone in its buffer. A writer says whether it has any.
func More(c *Coder, has bool) bool {
	if c.reading {
		return len(c.buf) > 0
	}
	return has
}
