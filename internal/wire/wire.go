// Package wire is the binary encoding of messages and stored records.
// A type describes itself once, in a Code method that serves for both writing and reading.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"tagalong/internal/env"
)

// Value is anything that can be encoded.
type Value interface{ Code(*Coder) }

// ErrMalformed reports bytes that no Code method wrote.
var ErrMalformed = errors.New("malformed encoding")

// Coder either appends fields to a buffer or reads them from one. Byte slices that it reads alias the buffer.
type Coder struct {
	buf             []byte
	reading, failed bool
}

// Append encodes v after buf.
func Append(buf []byte, v Value) []byte { return new(Coder).Append(buf, v) }

// Append is the function Append for those who keep a Coder, and so allocate none.
func (c *Coder) Append(buf []byte, v Value) []byte {
	*c = Coder{buf: buf}
	v.Code(c)
	buf, c.buf = c.buf, nil
	return buf
}

// Encode encodes v in a new slice.
func Encode(v Value) []byte { return Append(make([]byte, 0, 64), v) }

// Next decodes v from the start of buf, and returns what follows it.
func (c *Coder) Next(buf []byte, v Value) (rest []byte, err error) {
	*c = Coder{buf: buf, reading: true}
	if v.Code(c); c.failed {
		return nil, ErrMalformed
	}
	rest, c.buf = c.buf, nil
	return rest, nil
}

// Decode decodes v from the whole of buf.
func Decode(buf []byte, v Value) error { return new(Coder).Decode(buf, v) }

// Decode is the function Decode for those who keep a Coder.
func (c *Coder) Decode(buf []byte, v Value) error {
	rest, err := c.Next(buf, v)
	if len(rest) > 0 {
		return ErrMalformed
	}
	return err
}

// MustDecode is Decode for a node's own records. The disk has checksummed them, so one that fails was written
// by another program. It panics with an env.Unreadable, on which the node's host stops the node.
func MustDecode(buf []byte, v Value) {
	if Decode(buf, v) != nil {
		panic(env.Unreadable{Record: fmt.Sprintf("%T", v)})
	}
}

// Reads reports whether the coder reads, and doesn't write.
func (c *Coder) Reads() bool { return c.reading }

// Require makes what is being read malformed, unless it passes a check. It does nothing to what is being written.
func (c *Coder) Require(check func() bool) {
	if c.reading && !c.failed && !check() {
		c.buf, c.failed = nil, true
	}
}

func (c *Coder) take(n uint64) []byte {
	if n > uint64(len(c.buf)) {
		c.buf, c.failed = nil, true
		return nil
	}
	taken := c.buf[:n:n]
	c.buf = c.buf[n:]
	return taken
}

func (c *Coder) uvarint(v uint64) uint64 {
	if !c.reading {
		// Appending in place stores only the length, where assigning a whole slice would need a write barrier.
		rest := v
		for ; rest >= 0x80; rest >>= 7 {
			c.buf = append(c.buf, byte(rest)|0x80)
		}
		c.buf = append(c.buf, byte(rest))
		return v
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		v, c.buf = uint64(c.buf[0]), c.buf[1:]
		return v
	}
	v, n := binary.Uvarint(c.buf)
	if n <= 0 {
		c.buf, c.failed = nil, true
		return 0
	}
	c.buf = c.buf[n:]
	return v
}

// Uint codes a number that is usually small.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, p *T) {
	if v := c.uvarint(uint64(*p)); c.reading {
		*p = T(v)
	}
}

// Int codes a signed number that is usually small.
func Int[T ~int64](c *Coder, p *T) {
	if v := c.uvarint(uint64(*p<<1) ^ uint64(*p>>63)); c.reading {
		*p = T(v>>1) ^ -T(v&1)
	}
}

// Rough codes a time that isn't negative, rounded down to 64 µs. Up to 8 ms it takes one byte.
func Rough(c *Coder, p *time.Duration) {
	const unit = 64 * time.Microsecond
	if v := c.uvarint(uint64(*p / unit)); c.reading {
		*p = time.Duration(uint32(v)) * unit
	}
}

// Fixed32 codes a number whose bits are all in use.
func Fixed32[T ~uint32](c *Coder, p *T) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint32(c.buf, uint32(*p))
	} else if b := c.take(4); !c.failed {
		*p = T(binary.BigEndian.Uint32(b))
	}
}

// Fixed64 codes a number whose bits are all in use.
func Fixed64(c *Coder, p *uint64) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint64(c.buf, *p)
	} else if b := c.take(8); !c.failed {
		*p = binary.BigEndian.Uint64(b)
	}
}

// Flags codes up to 64 booleans in one number.
func Flags(c *Coder, flags ...*bool) {
	var bits uint64
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	if bits = c.uvarint(bits); c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

// Bytes codes a byte slice.
func Bytes(c *Coder, p *[]byte) {
	if n := c.uvarint(uint64(len(*p))); c.reading {
		*p = c.take(n)
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// String codes a string.
func String[T ~string](c *Coder, p *T) {
	if n := c.uvarint(uint64(len(*p))); c.reading {
		*p = T(c.take(n))
	} else {
		c.buf = append(c.buf, *p...)
	}
}

// View is String for a string that, when read, shares the buffer as a byte slice does. Whoever keeps it for long clones it.
func View[T ~string](c *Coder, p *T) {
	if !c.reading {
		String(c, p)
		return
	}
	b := c.take(c.uvarint(0))
	*p = T(unsafe.String(unsafe.SliceData(b), len(b)))
}

// Length codes the length of a slice whose elements the caller then codes, each in leastBytes or more.
// When reading it makes the slice, in the room that an empty one has if that is enough.
func Length[T any](c *Coder, p *[]T, leastBytes int) int {
	n := c.uvarint(uint64(len(*p)))
	switch {
	case !c.reading:
	case n > uint64(len(c.buf)/leastBytes): // a false count must not be able to take memory
		*p, c.buf, c.failed = nil, nil, true
	case n == 0:
		*p = nil
	case len(*p) == 0 && n <= uint64(cap(*p)):
		*p = (*p)[:n]
	default:
		*p = make([]T, n)
	}
	return len(*p)
}

// Each codes a slice whose elements take at least a byte each. Like Length, it reads into the room that an empty one has.
func Each[T any](c *Coder, p *[]T, code func(*Coder, *T)) {
	n := c.uvarint(uint64(len(*p)))
	if !c.reading {
		for i := range *p {
			code(c, &(*p)[i])
		}
		return
	}
	if len(*p) > 0 || n == 0 {
		*p = nil
	}
	if n > uint64(cap(*p)) {
		*p = make([]T, 0, min(n, 64)) // a false count must not be able to take memory
	}
	for ; n > 0 && !c.failed; n-- {
		var zero T
		*p = append(*p, zero)
		code(c, &(*p)[len(*p)-1])
	}
}

// Pointer is a *T that is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Slice codes a slice of Values.
func Slice[T any, P Pointer[T]](c *Coder, p *[]T) {
	Each(c, p, func(c *Coder, v *T) { P(v).Code(c) })
}

// Optional codes a Value that may be nil.
func Optional[T any, P Pointer[T]](c *Coder, p **T) {
	present := *p != nil
	if Flags(c, &present); !present {
		return
	}
	if c.reading {
		*p = new(T)
	}
	P(*p).Code(c)
}
