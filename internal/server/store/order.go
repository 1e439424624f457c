package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tagalong/internal/env"
)

// A family is the keys that are scanned together: those of one slot, or of any other space. Families sort as their keys do.
type family uint64

const lastSlot = 1<<56 - 1

func familyOf(key []byte) family {
	space := family(key[0]) << 56
	if key[0] != env.SlotSpace {
		return space
	}
	var slot [8]byte
	copy(slot[:], key[1:])
	return space | family(min(binary.BigEndian.Uint64(slot[:]), lastSlot))
}

// familiesOf gives bounds on the families that have keys in a range.
func familiesOf(from, to []byte) (first, last family) {
	if first = familyOf(from); len(to) == 1 && to[0] == from[0]+1 && from[0] != env.SlotSpace {
		return first, first
	}
	return first, familyOf(to)
}

// chain is a family's keys in a layer, linked from the latest.
type chain struct {
	latest address
	keys   uint32
}

// run is the oldest keys of a chain, in order.
type run []address

// maxUnsorted bounds the sorting that one write or scan does, to well under a millisecond.
const maxUnsorted = 256

func (l *layer) join(f family, key address) {
	c := l.families.add(f)
	if c.keys == 0 {
		l.bytes += familyOverheadBytes
	}
	l.cell(key).set(previous, uint32(c.latest))
	if c.latest, c.keys = key, c.keys+1; c.keys%maxUnsorted == 0 {
		l.sort(f)
	}
}

// sortLatest gives the last n keys of a chain in order, in buffer if that has room.
func (l *layer) sortLatest(c *chain, n int, buffer []address) []address {
	keys := slices.Grow(buffer[:0], n)[:n]
	for at := c.latest; n > 0; at = l.cell(at).link(previous) {
		n--
		keys[n] = at // as they came, which for request records is nearly their order
	}
	slices.SortFunc(keys, func(a, b address) int { return bytes.Compare(l.keyAt(a), l.keyAt(b)) })
	return keys
}

// sort brings a family's run up to date. It gives nil if the family has no keys here.
func (l *layer) sort(f family) *run {
	c := l.families.get(f)
	if c == nil {
		return nil
	}
	r := l.sorted[f]
	if r == nil {
		r = new(run(l.sortLatest(c, int(c.keys), nil)))
		l.sorted[f] = r
	}
	old := len(*r)
	added := l.sortLatest(c, int(c.keys)-old, nil)
	*r = append(*r, added...)
	for i, key := range slices.Backward(added) {
		place := l.search((*r)[:old], l.keyAt(key))
		copy((*r)[place+i+1:], (*r)[place:old])
		(*r)[place+i], old = key, place
	}
	return r
}

// search gives the place of the first key that is no lower than the given one.
func (l *layer) search(r run, key []byte) int {
	if len(r) == 0 || bytes.Compare(l.keyAt(r[len(r)-1]), key) < 0 {
		return len(r)
	}
	place, _ := slices.BinarySearchFunc(r, key, func(at address, key []byte) int { return bytes.Compare(l.keyAt(at), key) })
	return place
}

// all visits the keys of a layer that is no longer written, in order.
func (l *layer) all(visit func(key, value []byte) bool) {
	buffer := make([]address, maxUnsorted)
	for _, f := range slices.Sorted(l.families.all) {
		var keys []address
		if c := l.families.get(f); c.keys < maxUnsorted {
			keys = l.sortLatest(c, int(c.keys), buffer)
		} else {
			l.mu.Lock()
			keys = *l.sort(f)
			l.mu.Unlock()
		}
		for _, at := range keys {
			if value, _ := l.live().valueOf(at); !visit(l.keyAt(at), value) {
				return
			}
		}
	}
}
