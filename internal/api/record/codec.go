package record

import (
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/call"
)

// A codec either appends fields to data or takes them from it.
type codec struct {
	data    []byte
	reading bool
	short   bool // data ran out; later fields read as zero
}

func number[T ~uint8 | ~uint64 | ~int64](c *codec, v *T) {
	if !c.reading {
		c.data = binary.AppendUvarint(c.data, uint64(*v))
		return
	}
	x, n := binary.Uvarint(c.data)
	if n <= 0 {
		c.data, c.short = nil, true
		return
	}
	*v, c.data = T(x), c.data[n:]
}

func (c *codec) flag(v *bool) {
	var n uint64
	if *v {
		n = 1
	}
	if number(c, &n); c.reading {
		*v = n != 0
	}
}

// continues reports whether an optional part follows: one that is needed or, to a reader, present.
func (c *codec) continues(needed bool) bool { return needed || c.reading && len(c.data) > 0 }

// time codes Unix milliseconds, with 0 for the zero time.
func (c *codec) time(v *time.Time) {
	var ms uint64
	if !v.IsZero() {
		ms = uint64(max(v.UnixMilli(), 1))
	}
	if number(c, &ms); c.reading && ms > 0 {
		*v = time.UnixMilli(int64(min(ms, 1<<48)))
	}
}

// span codes whole milliseconds, rounded up, to call.MaxTimeout at most.
func (c *codec) span(v *time.Duration) {
	ms := uint64((*v + time.Millisecond - 1) / time.Millisecond)
	if number(c, &ms); c.reading {
		*v = time.Duration(min(ms, uint64(call.MaxTimeout/time.Millisecond))) * time.Millisecond
	}
}

// timing codes an optional last part, in whole microseconds.
func (c *codec) timing(v *call.Timing, followed bool) {
	if !c.continues(followed || *v != call.Timing{}) {
		return
	}
	for _, part := range v.Parts() {
		us := uint64(part.Microseconds())
		if number(c, &us); c.reading {
			*part = time.Duration(min(us, 1<<48)) * time.Microsecond
		}
	}
}

// sharedTextBytes bounds what one field of a record can keep alive of the others.
const sharedTextBytes = 1 << 10

// text reads all its fields into one allocation, if they are short.
func (c *codec) text(fields ...*string) {
	if !c.reading {
		for _, v := range fields {
			c.data = append(binary.AppendUvarint(c.data, uint64(len(*v))), *v...)
		}
		return
	}
	end := *c
	for range fields {
		end.take()
	}
	if end.short {
		*c = end
		return
	}
	if len(c.data)-len(end.data) > sharedTextBytes {
		for _, v := range fields {
			*v = string(c.take())
		}
		return
	}
	all := string(c.data[:len(c.data)-len(end.data)])
	for _, v := range fields {
		size := len(c.take())
		to := len(all) - (len(c.data) - len(end.data))
		*v = all[to-size : to]
	}
}

func (c *codec) bytes(v *[]byte) {
	if c.reading {
		*v = slices.Clone(c.take())
	} else {
		c.data = append(binary.AppendUvarint(c.data, uint64(len(*v))), *v...)
	}
}

// take reads a length and gives that many bytes, in place.
func (c *codec) take() []byte {
	var n uint64
	if number(c, &n); n > uint64(len(c.data)) {
		c.data, c.short = nil, true
		return nil
	}
	taken := c.data[:n]
	c.data = c.data[n:]
	return taken
}
