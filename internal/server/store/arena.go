package store

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"
)

// arena is memory that only grows and holds no pointers, so the collector never looks into it.
type arena struct {
	cells
	filled int // bytes of the last chunk
	spare  []byte
	shared bool // spare is the rest of the last chunk
}

// cells are an arena's chunks. A large allocation has one to itself. A copy stays valid, on any goroutine, as the arena grows.
type cells [][]byte

// address is a chunk's number, from one, and an offset in it. Later allocations have higher addresses.
type address uint32

const (
	offsetBits         = 16
	chunkBytes         = 1 << offsetBits
	nowhere    address = 0
)

// allocate also gives the bytes that it has used up, with what it passed over.
func (a *arena) allocate(size int) (at address, used int) {
	size = (size + 3) &^ 3    // see sharedLatest
	if size >= chunkBytes/2 { // which may use up two numbers, so addresses last for a GiB
		a.cells, a.filled, a.shared = append(a.cells, make([]byte, size)), size, false
		return address(len(a.cells) << offsetBits), size
	}
	if size > len(a.spare) {
		used, a.spare, a.shared = len(a.spare), make([]byte, chunkBytes), false
	}
	if !a.shared { // what is left after a large allocation goes on as a new chunk, so that addresses rise
		a.cells, a.filled, a.shared = append(a.cells, a.spare), 0, true
	}
	at = a.end()
	a.filled, a.spare = a.filled+size, a.spare[size:]
	return at, used + size
}

// end is above all that has been allocated, and no higher than the next.
func (a *arena) end() address {
	if len(a.cells) == 0 {
		return nowhere
	}
	return address(len(a.cells)<<offsetBits + min(a.filled, chunkBytes))
}

func (c cells) cell(at address) cell { return c[at>>offsetBits-1][at%chunkBytes:] }

func (c cells) keyAt(at address) []byte { return c.cell(at).bytes() }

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

func (c cell) get(f field) uint32    { return binary.NativeEndian.Uint32(c[f:]) }
func (c cell) link(f field) address  { return address(c.get(f)) }
func (c cell) set(f field, n uint32) { binary.NativeEndian.PutUint32(c[f:], n) }

// sharedLatest is the latest of a key that a snapshot may see: all that ever changes in such a cell.
func (c cell) sharedLatest() *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&c[latest])) }

// bytes gives nil for a deletion.
func (c cell) bytes() []byte {
	if n := c.get(length); n != deleted {
		return c[cellHeaderBytes:][:n:n]
	}
	return nil
}

func (c cell) fill(b []byte) { c.set(length, uint32(copy(c[cellHeaderBytes:], b))) }
