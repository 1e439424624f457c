package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// An owner needs the headers of its writes from the committed one on. Between writes that is only the replica's own,
// so it keeps no copy then; and the copies are used again, while they are still in the processor's cache.

func (t *Table) copyHeader(h *state.Header) *state.Header {
	spare := t.spareHeaders.Take()
	*spare = *h
	return spare
}

func (t *Table) freeHeaders(headers ...*state.Header) {
	for _, h := range headers {
		t.spareHeaders.Put(h)
	}
}

// shareHeader follows a commit.
func (r *Replica) shareHeader() {
	if l := r.lead; len(l.sealed) == 1 && l.committed != &r.Header && l.committed.Position == r.Header.Position {
		r.table.freeHeaders(l.committed)
		l.sealed[0], l.synced, l.committed = &r.Header, &r.Header, &r.Header
	}
}

// unshareHeader must come before any change to the replica's header.
func (r *Replica) unshareHeader() {
	if l := r.lead; l != nil && l.committed == &r.Header && !mutant.On("committed header follows the newest") {
		h := r.table.copyHeader(&r.Header)
		l.sealed[0], l.synced, l.committed = h, h, h
	}
}
