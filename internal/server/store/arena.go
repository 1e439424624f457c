package store

import "encoding/binary"

// arena is memory that only grows and holds no pointers, so the collector never looks into it.
type arena struct {
	chunks [][]byte // a large allocation has one to itself
	spare  []byte
	shared bool // spare is the rest of the last chunk
}

// address is a chunk's number, from one, and an offset in it. Later allocations have higher addresses.
type address uint32

const (
	offsetBits         = 16
	chunkBytes         = 1 << offsetBits
	nowhere    address = 0
)

// allocate also gives the bytes that it has used up, with what it passed over.
func (a *arena) allocate(size int) (at address, used int) {
	if size >= chunkBytes/2 { // which may use up two numbers, so addresses last for a GiB
		a.chunks, a.shared = append(a.chunks, make([]byte, size)), false
		return address(len(a.chunks) << offsetBits), size
	}
	if size > len(a.spare) {
		used, a.spare, a.shared = len(a.spare), make([]byte, chunkBytes), false
	}
	if !a.shared { // what is left after a large allocation goes on as a new chunk, so that addresses rise
		a.chunks, a.shared = append(a.chunks, a.spare[:0]), true
	}
	at, last := a.end(), &a.chunks[len(a.chunks)-1]
	*last, a.spare = (*last)[:len(*last)+size], a.spare[size:]
	return at, used + size
}

// end is above all that has been allocated, and no higher than the next.
func (a *arena) end() address {
	if len(a.chunks) == 0 {
		return nowhere
	}
	return address(len(a.chunks)<<offsetBits + min(len(a.chunks[len(a.chunks)-1]), chunkBytes))
}

func (a *arena) cell(at address) cell { return a.chunks[at>>offsetBits-1][at%chunkBytes:] }

// cell is a key or a value in an arena: three numbers, and then its bytes.
type cell []byte

type field int

const (
	previous field = 0 // the family's key before this one, or the value that this one replaced
	length   field = 4
	latest   field = 8 // a key's value
	room     field = 8 // the most bytes that a value could have

	cellHeaderBytes = 12
	deleted         = 1<<32 - 1 // as a value's length
)

func (c cell) get(f field) uint32    { return binary.LittleEndian.Uint32(c[f:]) }
func (c cell) link(f field) address  { return address(c.get(f)) }
func (c cell) set(f field, n uint32) { binary.LittleEndian.PutUint32(c[f:], n) }

// bytes gives nil for a deletion.
func (c cell) bytes() []byte {
	if n := c.get(length); n != deleted {
		return c[cellHeaderBytes:][:n:n]
	}
	return nil
}

func (c cell) fill(b []byte) { c.set(length, uint32(copy(c[cellHeaderBytes:], b))) }
