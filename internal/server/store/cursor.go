package store

import (
	"slices"

	"tagalong/internal/env"
)

// cursor walks a range of a layer, which may be written meanwhile. It holds the lock only to copy the addresses of its next keys.
type cursor struct {
	key, value []byte // a nil key is the end, and a nil value a deletion
	gapped     bool   // the layer may have a gap in the range

	moment
	from, to []byte
	family   family
	later    []family

	cells       cells // as they were when the batch was taken
	batch       [256]address
	place, size int
	copied      []byte
}

// start is for a new cursor.
func (c *cursor) start(m moment, from, to []byte) {
	c.moment, c.from, c.to = m, from, to
	first, last := familiesOf(from, to)
	c.mu.Lock()
	if c.family, c.gapped = first, c.gaps.mayTouch(from, to); first != last {
		for f := range c.families.all {
			if first < f && f <= last {
				c.later = append(c.later, f)
			}
		}
		slices.Sort(c.later)
	}
	c.takeBatch()
	c.mu.Unlock()
	c.next()
}

// takeBatch needs the lock.
func (c *cursor) takeBatch() {
	c.cells, c.place, c.size = c.layer.cells, 0, 0
	if r := c.sort(c.family); r != nil {
		c.size = copy(c.batch[:], (*r)[c.search(*r, c.from):])
	}
}

// nextBatch reports whether any keys may be left.
func (c *cursor) nextBatch() bool {
	more := c.size == len(c.batch)
	switch {
	case more:
		c.from = c.cells.keyAt(c.batch[c.size-1])
	case len(c.later) > 0:
		c.family, c.later = c.later[0], c.later[1:]
	default:
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.takeBatch(); more {
		c.place++ // past the key that ended the last
	}
	return true
}

func (c *cursor) next() {
	for more := true; more; more = c.nextBatch() {
		for c.place < c.size {
			at := c.batch[c.place]
			if c.key = c.cells.keyAt(at); string(c.key) >= string(c.to) {
				c.key, c.value = nil, nil
				return
			}
			if c.place++; at < c.end {
				c.value = c.valueAt(at)
				return
			}
		}
	}
	c.key, c.value = nil, nil
}

// valueAt spares a snapshot the lock, unless the key has been written since.
func (c *cursor) valueAt(key address) []byte {
	if !c.isLive() {
		if at := address(c.cells.cell(key).sharedLatest().Load()); at < c.end {
			return c.cells.cell(at).bytes()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	value, _ := c.valueOf(key)
	if len(value) > 0 && c.isLive() && c.key[0] != env.SlotSpace { // it may be another lane's, and be rewritten in place
		c.copied = append(c.copied[:0], value...)
		return c.copied
	}
	return value
}
