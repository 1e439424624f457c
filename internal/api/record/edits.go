package record

import (
	"encoding/binary"
	"math/bits"
)

// Edits turn one string of bytes into another. Each has some new bytes, and then the start and the length of a piece of the old to follow them.
// journal/decisions/clients/deltas-and-cursors.md has the reasons.

// MaxDeltaBytes bounds a result or a session that a Delta starts from or gives.
const MaxDeltaBytes = 64 << 10

const (
	leastPiece    = 8   // that is worth an edit
	leastSearched = 128 // so a session, which each watcher has of its own, needs no table
	// Past mostEditBytes the rest goes as it is, since an entry's turn waits for the search.
	mostEditBytes = 4 << 10
)

// Diff gives edits from old to next, in time that is linear in their lengths.
func Diff(old, next []byte) []byte {
	c, told := codec{}, 0 // so much of next
	edit := func(at, from, length int) {
		c.data = append(binary.AppendUvarint(c.data, uint64(at-told)), next[told:at]...)
		c.data, told = binary.AppendUvarint(binary.AppendUvarint(c.data, uint64(from)), uint64(length)), at+length
	}
	var places *pieces
	for at, shift, missed := 0, 0, 0; at+leastPiece <= len(next) && len(c.data) < mostEditBytes; {
		from := at + shift // where it is if only bytes have been replaced since the last piece
		length := sharedBytes(old, from, next[at:])
		if length < leastPiece && at-told >= leastPiece && len(old) >= leastSearched {
			if places == nil {
				places = piecesOf(old)
			}
			from = int(places[hashOf(next[at:])])
			length = sharedBytes(old, from, next[at:])
		}
		if length < leastPiece {
			at, missed = at+1+missed/64, missed+1 // it hurries through what is all new
			continue
		}
		for ; at > told && from > 0 && old[from-1] == next[at-1]; length++ {
			at, from = at-1, from-1
		}
		edit(at, from, length)
		at, shift, missed = told, from-at, 0
	}
	if told < len(next) {
		edit(len(next), 0, 0)
	}
	return c.data
}

func sharedBytes(old []byte, from int, next []byte) (n int) {
	old = old[min(from, len(old)):]
	most := min(len(old), len(next))
	for ; n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(old[n:]) ^ binary.LittleEndian.Uint64(next[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && old[n] == next[n] {
		n++
	}
	return n
}

// pieces says where some bytes with each hash begin.
type pieces [1 << hashBits]uint16

const hashBits = 12

func hashOf(b []byte) uint64 {
	return binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> (64 - hashBits)
}

func piecesOf(old []byte) *pieces {
	places := new(pieces)
	for at := 0; at+leastPiece <= len(old); at += 1 + len(old)/len(places) {
		places[hashOf(old[at:])] = uint16(at)
	}
	return places
}

// Patch undoes Diff.
func Patch(old, edits []byte) (next []byte, err error) {
	next = make([]byte, 0, len(old)+len(edits))
	for c := (codec{reading: true, data: edits}); len(c.data) > 0; {
		var from, length uint64
		next = append(next, c.take()...)
		number(&c, &from)
		if number(&c, &length); c.short || from > uint64(len(old)) || length > uint64(len(old))-from || len(next)+int(length) > MaxDeltaBytes {
			return nil, ErrMalformed
		}
		next = append(next, old[from:][:length]...)
	}
	return next, nil
}
