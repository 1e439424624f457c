package store

import (
	"encoding/binary"
	"slices"
)

// page is all the keys of one range of a slot, in order and in one block of memory: the two ends of the range,
// and then each name and value. All are without the slot's prefix, and each comes after its length.
type page struct {
	data   []byte
	last   int32 // where find last ended, or zero. A large write goes through its keys in order
	used   bool  // since the last look for pages to evict
	warmed byte  // keeps the compiler from dropping the loads of warm
}

const (
	pageBytes  = 4 << 10 // a page is loaded up to this size
	splitBytes = 2 << 10 // and halved by a write if it is over this, since a read walks it from its start
	// largeValueBytes is the size from which a page says only that a key exists. A call pays for the large values that it reads, and no others.
	largeValueBytes = 512
)

// A value in a page starts with one of these.
const (
	small byte = iota
	large
)

func appendEntry(b, name, value []byte) []byte {
	if b = appendField(b, name); len(value) >= largeValueBytes {
		return append(b, 1, large)
	}
	return append(append(binary.AppendUvarint(b, uint64(1+len(value))), small), value...)
}

// nextField is cutField for bytes that are known to be sound.
func nextField(b []byte) (field, rest []byte) {
	if n := int(b[0]) + 1; n <= 0x80 {
		return b[1:n:n], b[n:]
	}
	field, rest, _ = cutField(b)
	return slices.Clip(field), rest
}

func nextEntry(entries []byte) (name, value, rest []byte) {
	name, rest = nextField(entries)
	value, rest = nextField(rest)
	return name, value, rest
}

func newPage(from, to, entries []byte) page {
	data := slices.Grow([]byte(nil), len(from)+len(to)+len(entries)+4)
	return page{data: append(appendField(appendField(data, from), to), entries...), used: true}
}

// warm reads a byte of each cache line, so that the processor waits for them together, and not one after another as a walk would.
func (p *page) warm() {
	const lineBytes = 64
	var sum byte
	for at := 0; at < len(p.data); at += lineBytes {
		sum += p.data[at]
	}
	p.warmed = sum
}

func (p *page) open() (from, to, entries []byte) { return nextEntry(p.data) }

// seek gives the entries from the first whose name is no lower than the given one.
func (p *page) seek(name []byte) []byte {
	_, _, entries := p.open()
	if ahead := p.data[p.last:]; p.last > 0 && len(ahead) > 0 {
		if first, _ := nextField(ahead); string(first) <= string(name) {
			entries = ahead
		}
	}
	for len(entries) > 0 {
		next, _, rest := nextEntry(entries)
		if string(next) >= string(name) {
			break
		}
		entries = rest
	}
	return entries
}

// find gives the name's value, or nil, and where in the data its entry is or would be.
func (p *page) find(name []byte) (value []byte, start, end int) {
	entries := p.seek(name)
	start = len(p.data) - len(entries)
	if p.last = int32(start); len(entries) > 0 {
		if found, value, rest := nextEntry(entries); string(found) == string(name) {
			return value, start, len(p.data) - len(rest)
		}
	}
	return nil, start, start
}

// put replaces the name's entry. An empty one deletes it.
func (p *page) put(name, entry []byte) {
	_, start, end := p.find(name)
	p.data = slices.Replace(p.data, start, end, entry...)
}

// split gives nil if the page is small enough, or has too few keys to be halved.
func (p *page) split() []page {
	if len(p.data) <= splitBytes {
		return nil
	}
	from, to, entries := p.open()
	upper := entries
	for len(upper) > len(entries)/2 {
		_, _, upper = nextEntry(upper)
	}
	if len(upper) == 0 {
		return nil
	}
	middle, _ := nextField(upper)
	return []page{newPage(from, middle, entries[:len(entries)-len(upper)]), newPage(middle, to, upper)}
}

// yieldTo gives one page for an empty one and the next, if they adjoin. An index by time would leave a trail of empty ones.
func (p *page) yieldTo(next *page) (joined page, ok bool) {
	from, middle, entries := p.open()
	if len(entries) > 0 {
		return page{}, false
	}
	start, to, entries := next.open()
	if string(start) != string(middle) {
		return page{}, false
	}
	return newPage(from, to, entries), true
}
