package state

import (
	"bytes"

	"tagalong/guest/entry"
	"tagalong/internal/node/mutant"
)

// A Footprint is what a run has read of some Values, key by key. A nil one notes nothing.
type Footprint struct {
	// Room is how many more bytes it may note. Below zero it is incomplete.
	Room  int
	reads []keyRead
}

type keyRead struct {
	key   string
	entry entry.Entry
	found bool
}

const keyReadBytes = 64

func (f *Footprint) note(key string, e entry.Entry, found bool) {
	if f == nil {
		return
	}
	if f.Room -= keyReadBytes + len(key) + len(e.Bytes); f.Room >= 0 {
		e.Bytes = bytes.Clone(e.Bytes)
		f.reads = append(f.reads, keyRead{key, e, found})
	}
}

// NoteRange makes the Footprint incomplete, since a range may gain keys.
func (f *Footprint) NoteRange() {
	if f != nil && !mutant.On("a footprint overlooks a scan") {
		f.Room = -1
	}
}

// Fits reports whether each read would give the same in these Values.
func (f *Footprint) Fits(v Values) bool {
	for _, was := range f.reads {
		e, found := v.Entry(was.key)
		if found != was.found || e.Kind != was.entry.Kind || e.Expires != was.entry.Expires || !bytes.Equal(e.Bytes, was.entry.Bytes) {
			return false
		}
	}
	return true
}
