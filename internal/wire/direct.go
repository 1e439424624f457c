package wire

// These are for calling a Code method directly. Through the interface Value, both the value and the coder go to the heap.

// Writing gives a coder that appends to buf.
func Writing(buf []byte) Coder { return Coder{buf: buf} }

// Written gives that buffer with all that has been coded.
func (c *Coder) Written() []byte { return c.buf }

// Reading gives a coder that reads from buf.
func Reading(buf []byte) Coder { return Coder{buf: buf, reading: true} }

// ReadAll reports whether that buffer was well formed, and has been read to its end.
func (c *Coder) ReadAll() bool { return !c.failed && len(c.buf) == 0 }

// Rest gives what has yet to be read, and whether all before it was well formed.
func (c *Coder) Rest() (rest []byte, ok bool) { return c.buf, !c.failed }
