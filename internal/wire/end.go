package wire

// AtEnd reports whether a buffer that is being read has no more. A record of an earlier format may lack its last fields.
func (c *Coder) AtEnd() bool { return c.reading && len(c.buf) == 0 }
