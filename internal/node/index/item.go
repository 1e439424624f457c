package index

import (
	"bytes"
	"encoding/binary"

	"tagalong/guest/entry"
)

// item is a copy of a key and its entry, so that a query needn't go to the disk. A node may hold millions, so it is packed.
type item struct {
	code uint64 // by which it is sorted, then by its spot, and then by its key
	// record has a word for the key's length, the kind and two flags. Then come any spot, the key, the value and any end. It is never changed.
	record []byte
}

const (
	headBytes, spotBytes, expiryBytes = 4, 16, 8
	hasSpot, hasEnd                   = 1, 2
	kindShift, lengthShift            = 2, 4

	// itemBytes is about what an item takes in a tree, whose nodes are not full, besides its record.
	itemBytes = 60
)

func recordBytes(key []byte, e entry.Entry) int {
	if e.Expires != 0 {
		return headBytes + len(key) + len(e.Bytes) + expiryBytes
	}
	return headBytes + len(key) + len(e.Bytes)
}

func newItem(key []byte, e entry.Entry) item {
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, recordBytes(key, e)), uint32(len(key))<<lengthShift|uint32(e.Kind)<<kindShift)
	if record = append(append(record, key...), e.Bytes...); e.Expires != 0 {
		record[0] |= hasEnd
		record = entry.AppendBinary(record, e.Expires)
	}
	return item{record: record}
}

var noRecord [headBytes]byte

// leastOf comes before all the items with a code.
func leastOf(code uint64) item { return item{code, noRecord[:]} }

// at gives the item with a spot. Big-endian, that sorts with the key as one string.
func (it item) at(exact spot) item {
	record := append(make([]byte, 0, len(it.record)+spotBytes), it.record[:headBytes]...)
	record[0] |= hasSpot
	record = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(record, exact.lat), exact.lon)
	return item{it.code, append(record, it.record[headBytes:]...)}
}

func (it item) spot() spot {
	return spot{binary.BigEndian.Uint64(it.record[headBytes:]), binary.BigEndian.Uint64(it.record[headBytes+8:])}
}

func (it item) keyStart() int { return headBytes + spotBytes*int(it.record[0]&hasSpot) }

func (it item) keyEnd() int {
	return it.keyStart() + int(binary.LittleEndian.Uint32(it.record)>>lengthShift)
}

func (it item) key() []byte { return it.record[it.keyStart():it.keyEnd()] }

func (it item) entry() entry.Entry {
	e := entry.Entry{Kind: entry.Kind(it.record[0] >> kindShift & 3), Bytes: it.record[it.keyEnd():]}
	if end := len(e.Bytes) - expiryBytes; it.record[0]&hasEnd != 0 {
		e.Bytes, e.Expires = e.Bytes[:end], entry.Binary(e.Bytes[end:])
	}
	return e
}

func (it item) bytes() int64 { return itemBytes + int64(len(it.record)) }

func (it item) before(other item) bool {
	if it.code != other.code {
		return it.code < other.code
	}
	return bytes.Compare(it.record[headBytes:it.keyEnd()], other.record[headBytes:other.keyEnd()]) < 0
}
