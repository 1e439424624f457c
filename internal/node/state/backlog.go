package state

import (
	"encoding/binary"
	"time"

	"tagalong/internal/wire"
)

// A group keeps its changes among its keys until its function's feed has them. No archive holds those.

// BacklogLingers is how long a group with a backlog sleeps. Shipped changes are dropped by its next write.
// If none comes, it wakes: to drop them, or because its owner has died with them.
const BacklogLingers = 5 * time.Minute

// Backlog is a queue of encoded changes, each of which begins with its version.
type Backlog struct {
	First, Next uint32 // places. An empty queue starts again, so a quiet group overwrites one key
	Bytes       uint32
	Whole       bool // the feed and the queue have all that is needed to work out the group's values, but for the rest of a copy
	Lost        bool // it isn't Whole, and readers were to get what is missing (version 8)
	Copying     bool
	Refers      bool // the queue has one change, which leaves its large values where the group has them. No value may change until that is dropped or filled in
}

// Code implements wire.Value.
func (b *Backlog) Code(c *wire.Coder) {
	wire.Uint(c, &b.First)
	wire.Uint(c, &b.Next)
	wire.Uint(c, &b.Bytes)
	wire.Flags(c, &b.Whole, &b.Copying, &b.Refers, &b.Lost)
}

// Empty reports whether the queue has no change.
func (b *Backlog) Empty() bool { return b.First == b.Next }

func backlogKey(place uint32) string {
	return string([]byte{backlogKeys[0], backlogKeys[1], byte(place >> 24), byte(place >> 16), byte(place >> 8), byte(place)})
}

// Visit goes through the changes, oldest first, until visit returns false. A change is valid until the keys' next use.
func (b *Backlog) Visit(keys Keys, visit func(version uint64, change []byte) bool) {
	for place := b.First; place != b.Next; place++ {
		change, ok := keys.Get(backlogKey(place))
		if version, _ := binary.Uvarint(change); !ok || !visit(version, change) {
			return
		}
	}
}

// Enqueue adds a change to the backlog.
func (d *Draft) Enqueue(change []byte) {
	b := &d.Header.Backlog
	d.change(Change{Key: backlogKey(b.Next), Value: change}, nil, false)
	b.Next, b.Bytes = b.Next+1, b.Bytes+uint32(len(change))
}

// Dequeue drops the backlog's changes up to a version.
func (d *Draft) Dequeue(through uint64) {
	b := &d.Header.Backlog
	b.Visit(d, func(version uint64, change []byte) bool {
		if version <= through {
			d.change(Change{Key: backlogKey(b.First), Deleted: true}, change, true)
			b.First, b.Bytes = b.First+1, b.Bytes-uint32(len(change))
		}
		return version < through
	})
	if b.Empty() {
		b.First, b.Next, b.Refers = 0, 0, false
	}
}

// CopyFrom gives the function's key from which a copy goes on.
func CopyFrom(keys Keys) string {
	key, _ := keys.Get(copyKey)
	return string(key)
}

// SetCopyFrom stores that key. None ends the copy.
func (d *Draft) SetCopyFrom(key string) {
	if key != "" {
		d.set(copyKey, []byte(key))
	} else if d.Header.Backlog.Copying {
		d.delete(copyKey)
	}
	d.Header.Backlog.Copying = key != ""
}

// SleepUntil has the group wake at a time, or when other work is due, whichever is first. Unlike WakeBy, it may put Wake off.
func (d *Draft) SleepUntil(at, now int64) {
	h := &d.Header
	if h.Wake > now && !h.Busy {
		h.Wake = 0
		d.Scan(dueKeys, after(dueKeys), func(entry, _ []byte) bool {
			h.WakeBy(int64(binary.BigEndian.Uint64(entry[len(dueKeys):])))
			return false
		})
	}
	h.WakeBy(at)
}
