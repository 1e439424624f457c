package state

import (
	"tagalong/guest/entry"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// minReferredBytes is the size from which a value is cheaper to read again than to store twice.
const minReferredBytes = 512

// FedValue is one of a function's keys as its feed reports it.
type FedValue struct {
	key string
	entry.Entry
	deleted  bool
	referred bool // its bytes are left out: see Backlog.Refers
}

// Code implements wire.Value.
func (v *FedValue) Code(c *wire.Coder) {
	wire.String(c, &v.key)
	if wire.Flags(c, &v.deleted, &v.referred); !v.deleted {
		wire.Uint(c, &v.Kind)
		wire.Int(c, &v.Expires)
		wire.Bytes(c, &v.Bytes)
		c.Require(func() bool { return v.Kind == entry.Plain || len(v.Bytes) == 8 })
	}
}

// Show gives the key as people read it.
func (v *FedValue) Show() service.Key {
	if v.deleted {
		return service.Key{Key: service.Text(v.key), Deleted: true}
	}
	return showKey(v.key, v.Entry)
}

// FeedChanges writes a FedValue for each of some changes that is of a value. It reports whether it has only referred to one.
func FeedChanges(c *wire.Coder, changes []Change, mayRefer bool) (refers bool) {
	for _, ch := range changes {
		if key, ok := ch.ValueKey(); ok {
			v := FedValue{key: key, Entry: EntryOf(ch.Value, !ch.Deleted), deleted: ch.Deleted}
			if mayRefer && len(v.Bytes) >= minReferredBytes {
				v.Bytes, v.referred, refers = nil, true, true
			}
			v.Code(c)
		}
	}
	return refers
}

// FillIn copies FedValues, with the bytes that they refer to.
func FillIn(to, from *wire.Coder, keys Keys) {
	for !from.AtEnd() {
		var v FedValue
		if v.Code(from); v.referred {
			v.Bytes, v.referred = EntryOf(keys.Get(valueKeys+v.key)).Bytes, false
		}
		v.Code(to)
	}
}

// FeedValues encodes about so many bytes of a state's values, from a key on. Next is empty after the last.
func FeedValues(keys Keys, from string, bytes int) (encoded []byte, next string) {
	c := wire.Writing(nil)
	Values{Keys: keys}.Entries("", from, func(key []byte, e entry.Entry) bool {
		if len(c.Written()) >= bytes {
			next = string(key)
		} else {
			(&FedValue{key: string(key), Entry: e}).Code(&c)
		}
		return next == ""
	})
	return c.Written(), next
}
