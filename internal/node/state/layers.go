package state

import (
	"strings"

	"tagalong/guest/entry"
)

// Observer keeps something that is derived from a Store's values.
type Observer interface {
	// Changing comes before each change of a slot, and may read the Store.
	Changing(slot Slot, ch Change)
	// Dropping comes before a slot is emptied.
	Dropping(slot Slot)
}

// Stored is Keys that are just what a slot of the node's Store holds now.
type Stored interface {
	Keys
	InSlot() Slot
}

// ValueKey gives the function's own key that a change is to, if it is to one.
func (ch Change) ValueKey() (key string, ok bool) { return strings.CutPrefix(ch.Key, valueKeys) }

// EntryOf gives a function's value as calls see it until its end. An absent one has nil for its bytes.
func EntryOf(stored []byte, exists bool) entry.Entry {
	if !exists {
		return entry.Entry{}
	}
	it, _ := decodeItem(stored)
	return it.shown()
}

// Layers are the parts of some Keys.
type Layers struct {
	Base   Keys
	drafts []*Draft // the uppermost first
	watch  *EndWatch
}

// LayersOf takes keys apart.
func LayersOf(keys Keys) (l Layers) {
	for {
		switch k := keys.(type) {
		case *Draft:
			l.drafts, keys = append(l.drafts, k), k.base
		case *EndWatch:
			l.watch, keys = k, k.Keys
		default:
			l.Base = keys
			return l
		}
	}
}

// Pending visits the values under a prefix that differ from the base's, as EntryOf gives them. Of a key's visits, the first counts.
func (l Layers) Pending(prefix string, visit func(key string, e entry.Entry)) {
	for _, d := range l.drafts {
		first := valueKeys + prefix
		for ch, ok := d.changes.from(first, false); ok && strings.HasPrefix(ch.Key, first); ch, ok = d.changes.from(ch.Key, true) {
			visit(ch.Key[len(valueKeys):], EntryOf(ch.Value, !ch.Deleted))
		}
	}
}

// MeetEnd says that a read has passed over a value because it has ended.
func (l Layers) MeetEnd() {
	if l.watch != nil {
		l.watch.Met = true
	}
}
