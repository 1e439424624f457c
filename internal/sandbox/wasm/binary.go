package wasm

import (
	"encoding/binary"
	"fmt"
	"math"
)

// reader decodes the binary format. Its first error sticks, and empties it, so that every loop over it ends.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf(format, args...)
	}
	r.rest = nil
}

func (r *reader) take(n uint32) []byte {
	if uint64(n) > uint64(len(r.rest)) {
		r.fail("it is cut short")
		return nil
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte {
	if b := r.take(1); b != nil {
		return b[0]
	}
	return 0
}

func (r *reader) u32() uint32 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 || n > 5 || value > math.MaxUint32 {
		r.fail("a number is malformed or cut short")
		return 0
	}
	r.rest = r.rest[n:]
	return uint32(value)
}

func (r *reader) signed() (value int64) {
	for shift := 0; shift < 70; shift += 7 {
		b := r.byte()
		value |= int64(b&0x7f) << shift
		if b&0x80 == 0 {
			if b&0x40 != 0 {
				value |= -1 << (shift + 7)
			}
			return value
		}
	}
	r.fail("a number is malformed")
	return 0
}

func (r *reader) bytes() []byte { return r.take(r.u32()) }

// vector reads a counted list. It allocates as it reads, never by the count alone.
func vector[T any](r *reader, item func() T) (items []T) {
	count := r.u32()
	if count > maxItems {
		r.fail("it has a list of %d items, and the limit is %d", count, maxItems)
	}
	for ; count > 0 && r.err == nil; count-- {
		items = append(items, item())
	}
	return items
}

func appendU32(out []byte, value uint32) []byte { return binary.AppendUvarint(out, uint64(value)) }

func appendSigned(out []byte, value int64) []byte {
	for value < -64 || value > 63 {
		out = append(out, byte(value)|0x80)
		value >>= 7
	}
	return append(out, byte(value)&0x7f)
}

func appendBytes[T ~string | ~[]byte](out []byte, data T) []byte {
	return append(appendU32(out, uint32(len(data))), data...)
}

func appendVector[T any](out []byte, items []T, item func([]byte, T) []byte) []byte {
	out = appendU32(out, uint32(len(items)))
	for _, each := range items {
		out = item(out, each)
	}
	return out
}
