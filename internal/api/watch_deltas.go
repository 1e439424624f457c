package api

import (
	"slices"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// leastDeltaBytes is the size of a result below which a Delta would save little.
const leastDeltaBytes = 256

// A base is what a watch has last sent, if its next result may go as a Delta.
type base struct {
	result  []byte // is shared with other watches, and never changed
	session string
}

func (b base) bytes() int64 { return int64(len(b.result) + len(b.session)) }

// differ keeps the work on one result for the watchers that have shared its read. Turns own it.
type differ struct {
	result, copied []byte
	from, edits    []byte
}

func sameSlice(a, b []byte) bool { return len(a) > 0 && len(a) == len(b) && &a[0] == &b[0] }

// baseOf is empty if the reply is no use as one. It has a copy, since a result may be a part of a larger frame.
func (d *differ) baseOf(reply *call.Reply) base {
	if len(reply.Result) < leastDeltaBytes || max(len(reply.Result), len(reply.Session)) > record.MaxDeltaBytes {
		return base{}
	}
	if !sameSlice(reply.Result, d.result) {
		*d = differ{result: reply.Result, copied: slices.Clone(reply.Result)}
	}
	return base{d.copied, reply.Session}
}

// shorten turns the Result that was last given to baseOf into a Delta, if that is shorter.
func (d *differ) shorten(r *record.Record, last base) {
	if !sameSlice(last.result, d.from) {
		d.from, d.edits = last.result, record.Diff(last.result, d.copied)
	}
	if len(d.edits) < len(d.copied) {
		r.Type, r.Reply.Result, r.Reply.Session = record.Delta, d.edits, string(record.Diff([]byte(last.session), []byte(r.Reply.Session)))
	}
}

// rebase leaves the watch with no base if the node has no room for it.
func (w *watch) rebase(next base) {
	room := &w.socket.server.bases
	if room.give(w.base.bytes()); !room.take(next.bytes()) {
		next = base{}
	}
	w.base = next
}
