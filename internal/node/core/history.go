package core

import (
	"iter"

	"tagalong/internal/wire"
)

const (
	maxHistoryBytes   = 64 << 20
	historyChunkBytes = 64 << 10
	// leastRemembered is the smallest group whose steps are worth their room in the history.
	leastRemembered = 1 << 10
	// A header is kept once in so many writes, and with each step of so many bytes.
	checkpointWrites, checkpointBytes = 32, 2 << 10
)

// history is the latest steps of all the node's voters, so that whichever becomes an owner can catch others up.
// It is a ring of bytes in memory: a step costs no allocation, no timer, and none of the collector's time.
type history struct {
	chunks  [][]byte
	dropped uint32 // the number of chunks before those
	bytes   int64
}

// slot names an entry of the history. Chunks count from one, so the zero value names none.
type slot struct{ chunk, offset uint32 }

// entry is one step of a group. When read, it shares the history's memory until the next is added.
type entry struct {
	step
	before     slot   // of the step that ends at From
	checkpoint []byte // the encoded header at To, or nothing
}

func (e *entry) code(c *wire.Coder) {
	wire.Uint(c, &e.before.chunk)
	wire.Uint(c, &e.before.offset)
	e.To.Code(c)
	e.From.CodeUnder(c, &e.To.Ballot)
	wire.Bytes(c, &e.checkpoint)
	wire.Bytes(c, (*[]byte)(&e.Changes))
}

// add keeps an entry in place of the oldest, unless it alone would take much of the room.
func (h *history) add(e *entry, room int64) slot {
	const mostFraming = 128
	need := mostFraming + len(e.checkpoint) + len(e.Changes)
	if n := len(h.chunks); n == 0 || cap(h.chunks[n-1])-len(h.chunks[n-1]) < need {
		if int64(need) > room/4 {
			h.shrink(room)
			return slot{}
		}
		h.grow(max(need, int(min(historyChunkBytes, room/16))), room)
	}
	last := &h.chunks[len(h.chunks)-1]
	at, c := slot{h.dropped + uint32(len(h.chunks)), uint32(len(*last))}, wire.Writing(*last)
	e.code(&c)
	*last = c.Written()
	return at
}

// shrink drops the oldest chunks until the rest fit, and gives the last that it dropped.
func (h *history) shrink(room int64) (chunk []byte) {
	for h.bytes > max(room, 0) {
		chunk, h.chunks[0], h.chunks = h.chunks[0], nil, h.chunks[1:]
		h.bytes -= int64(cap(chunk))
		h.dropped++
	}
	return chunk
}

// grow begins a chunk, usually in the memory of the one that must go.
func (h *history) grow(size int, room int64) {
	chunk := h.shrink(room - int64(size))
	if cap(chunk) != size {
		chunk = make([]byte, size)
	}
	h.chunks = append(h.chunks, chunk[:0])
	h.bytes += int64(size)
}

// get is false of an entry that has been dropped.
func (h *history) get(at slot) (e entry, ok bool) {
	if at.chunk <= h.dropped {
		return e, false
	}
	c := wire.Reading(h.chunks[at.chunk-h.dropped-1][at.offset:])
	e.code(&c)
	return e, true
}

// back visits a group's entries, from the one at a slot to the oldest that is left.
func (h *history) back(at slot) iter.Seq2[slot, entry] {
	return func(yield func(slot, entry) bool) {
		for e, ok := h.get(at); ok && yield(at, e); e, ok = h.get(at) {
			at = e.before
		}
	}
}

// remembered reports whether the group's voters keep its steps.
func (r *Replica) remembered() bool { return r.Header.SnapshotBytes() >= leastRemembered }

// remember adds to the history the steps that have just led to the voter's header. The history yields to the tails.
func (r *Replica) remember(steps ...step) {
	t, h := r.table, &r.Header
	if !r.remembered() {
		r.lastStep = slot{}
		return
	}
	t.bytes.Add(-int(t.history.bytes))
	for _, s := range steps {
		e := entry{step: s, before: r.lastStep}
		due := steps[0].From.Seq/checkpointWrites != s.To.Seq/checkpointWrites || len(s.Changes) >= checkpointBytes
		// A write that changed no key may be lost though the steps go on from its base, so its header is no checkpoint.
		if due && h.Position == s.To {
			t.record = t.coder.Append(t.record[:0], h)
			e.checkpoint = t.record
		}
		r.lastStep = t.history.add(&e, min(maxHistoryBytes, t.budget/4, t.budget/2-t.tailBytes())/int64(t.Lanes))
	}
	t.bytes.Add(int(t.history.bytes))
}
