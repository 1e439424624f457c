package state

import (
	"iter"
	"slices"

	"tagalong/internal/wire"
)

// Batch is some changes in the order of their making, encoded. An owner encodes a write once for all its replicas,
// and they apply it from the frame. It holds no pointer, so the collector skips the batches that owners keep.
type Batch []byte

// With gives the batch with more changes after it.
func (b Batch) With(changes []Change) Batch {
	const framing = 6 // two lengths and a flag, for all but huge values
	size := 0
	for i := range changes {
		size += framing + len(changes[i].Key) + len(changes[i].Value)
	}
	c := wire.Writing(slices.Grow(b, size))
	for i := range changes {
		changes[i].codeUnchecked(&c)
	}
	return c.Written()
}

// All visits the changes, which share the batch's memory.
func (b Batch) All() iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for c := wire.Reading(b); !c.AtEnd(); {
			var ch Change
			if ch.codeUnchecked(&c); !yield(ch) {
				return
			}
		}
	}
}

// Below gives the changes of the keys below a limit.
func (b Batch) Below(limit string) (below Batch) {
	for ch := range b.All() {
		if ch.Key < limit {
			below = below.With([]Change{ch})
		}
	}
	return below
}

// Code implements wire.Value.
func (b *Batch) Code(c *wire.Coder) {
	wire.Bytes(c, (*[]byte)(b))
	c.Require(func() bool {
		inner := wire.Reading(*b)
		for !inner.AtEnd() {
			new(Change).Code(&inner)
		}
		return inner.ReadAll()
	})
}
