package state

import (
	"encoding/binary"
	"math"
	"strings"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Values shows a function its own keys, less those that have ended by Now: the sweep that removes them may be late, or far away.
type Values struct {
	Keys      Keys
	Now       int64
	Footprint *Footprint // may be nil
}

// item is an entry as it is stored: its kind, negated, unless it is plain; its expiry; its bytes; and any tally.
// The first two are varints, and an expiry is never negative. A renewed counter begins with renewedMark and its firstEnd.
// Before all that, a local key has stampMark and its stamp.
type item struct {
	entry.Entry
	stamp    stamp
	tally    []byte
	firstEnd int64 // is only passed on, like the tally
}

const renewedMark, stampMark = -8, -9

func decodeItem(stored []byte) (it item, ok bool) {
	first, n := binary.Varint(stored)
	if n > 0 && first == stampMark && len(stored) > n+len(it.stamp) {
		it.stamp, stored = stamp(stored[n:]), stored[n+len(it.stamp):]
		first, n = binary.Varint(stored)
	}
	if n > 0 && first == renewedMark {
		stored = stored[n:]
		if it.firstEnd, n = binary.Varint(stored); n <= 0 || it.firstEnd <= 0 {
			return item{}, false
		}
		stored = stored[n:]
		first, n = binary.Varint(stored)
	}
	if n > 0 && first < 0 {
		it.Kind, stored = entry.Kind(-first), stored[n:]
		if first < -int64(entry.Counter) {
			return item{}, false
		}
		first, n = binary.Varint(stored)
	}
	if n <= 0 || first < 0 || it.Kind != entry.Plain && len(stored) < n+8 {
		return item{}, false
	}
	if it.Expires, it.Bytes = first, stored[n:]; it.Kind == entry.Counter {
		it.Bytes, it.tally = it.Bytes[:8:8], it.Bytes[8:]
	}
	return it, true
}

func (it item) encode() []byte {
	var stored []byte
	if size := 8 + len(it.Bytes) + len(it.tally); it.stamp == (stamp{}) {
		stored = make([]byte, 0, size)
	} else {
		stored = append(binary.AppendVarint(make([]byte, 0, 1+len(it.stamp)+size), stampMark), it.stamp[:]...)
	}
	if it.firstEnd != 0 {
		stored = binary.AppendVarint(binary.AppendVarint(stored, renewedMark), it.firstEnd)
	}
	if it.Kind != entry.Plain {
		stored = binary.AppendVarint(stored, -int64(it.Kind))
	}
	return append(append(binary.AppendVarint(stored, it.Expires), it.Bytes...), it.tally...)
}

// shown is the entry that calls see. A count that has passed 64 bits is a value, so a get gives it whole, and counting it fails.
func (it item) shown() entry.Entry {
	if len(it.tally) == 0 {
		return it.Entry
	}
	n := entry.Binary(it.Bytes)
	if n != math.MaxInt64 && n != math.MinInt64 {
		return it.Entry
	}
	excess := decodeTally(it.tally).excess
	if excess == (wide{}) {
		return it.Entry
	}
	return entry.Entry{Kind: entry.Value, Bytes: excess.plus(n).decimal(), Expires: it.Expires}
}

func wellFormedValue(stored []byte) bool {
	it, ok := decodeItem(stored)
	return ok && (len(it.tally) == 0 || wire.Decode(it.tally, new(tally)) == nil)
}

func splitValue(stored []byte) (expires int64, value []byte) {
	it, _ := decodeItem(stored)
	return it.Expires, it.Bytes
}

func (v Values) live(stored []byte) (entry.Entry, bool) {
	it, _ := decodeItem(stored)
	if it.Ended(v.Now) && !mutant.On("call sees an expired key") {
		return entry.Entry{}, false
	}
	return it.shown(), true
}

// Entry implements function.State.
func (v Values) Entry(key string) (e entry.Entry, found bool) {
	if stored, ok := v.Keys.Get(valueKeys + key); ok {
		e, found = v.live(stored)
	}
	v.Footprint.note(key, e, found)
	return e, found
}

// Entries implements function.State.
func (v Values) Entries(prefix, from string, visit func(key []byte, e entry.Entry) bool) {
	v.Footprint.NoteRange()
	v.Keys.Scan(valueKeys+max(prefix, from), after(valueKeys+prefix), func(key, stored []byte) bool {
		e, ok := v.live(stored)
		return !ok || visit(key[len(valueKeys):], e)
	})
}

// Get implements function.State.
func (v Values) Get(key string) ([]byte, bool) {
	e, ok := v.Entry(key)
	return e.Bytes, ok
}

// Scan implements function.State.
func (v Values) Scan(prefix, from string, visit func(key, value []byte) bool) {
	v.Entries(prefix, from, func(key []byte, e entry.Entry) bool { return visit(key, e.Bytes) })
}

func isAdd(e *function.Effect) bool { return e.Op == function.Add || e.Op == function.AddFor }

func onValue(e function.Effect) bool {
	return e.Op == function.Put || e.Op == function.Delete || isAdd(&e)
}

func entryOf(put *function.Effect) entry.Entry {
	return entry.Entry{Kind: put.Kind, Bytes: put.Value, Expires: put.At}
}

// Apply adds a call's effects to the draft. It never fails: callers check the size afterwards.
func (d *Draft) Apply(effects []function.Effect, now int64) { d.ApplyAsOf(effects, now, now) }

// ApplyAsOf is Apply for a call that ran at another time. That is later if the group's time is ahead of this node's.
func (d *Draft) ApplyAsOf(effects []function.Effect, ran, now int64) {
	d.Header.Unwritten, d.applied = false, true
	for i := range effects {
		switch e := &effects[i]; e.Op {
		case function.Put, function.Delete:
			d.overwrite(d.open(valueKeys+e.Key), e, now)
		case function.Add, function.AddFor:
			d.add(d.open(valueKeys+e.Key), e, max(ran, now))
		case function.Send:
			if key := d.Send(OutboxMessage{To: GroupOf(e.To), Method: e.Method, Argument: e.Value, Reply: e.Key}, now); e.Key != "" {
				d.returnable = append(d.returnable, key)
			}
		case function.SetTimer:
			d.setTimer(Timer{Name: e.Key, Method: e.Method, Argument: e.Value, At: e.At, Every: e.N})
		case function.CancelTimer:
			d.cancelTimer(e.Key)
		}
	}
}

// held is what a draft holds under a key that it is about to change.
type held struct {
	item
	key     string
	stored  []byte
	existed bool
}

func (d *Draft) open(key string) held {
	stored, existed := d.Get(key)
	it, _ := decodeItem(stored)
	return held{it, key, stored, existed}
}

// save keeps the key's stamp, unless the item has one.
func (d *Draft) save(old held, it item) {
	stamped := it.stamp != stamp{}
	if !stamped {
		it.stamp = old.stamp
	}
	if d.replace(old.key, old.stored, old.existed, it.encode()); stamped && old.stamp == (stamp{}) {
		d.dropTombstone(old.key)
	}
	d.reindex(old, it.Expires)
}

// reindex follows a change of a key's end. Zero is none.
func (d *Draft) reindex(old held, expires int64) {
	if old.Expires == expires {
		return
	}
	if old.Expires != 0 {
		d.unschedule(old.Expires, old.key)
	}
	if expires != 0 {
		d.schedule(expires, old.key)
	}
}

// overwrite applies a put or a delete.
func (d *Draft) overwrite(old held, e *function.Effect, now int64) {
	d.endCounter(&old)
	if next := entryOf(e); e.Op == function.Put {
		if !next.Ended(now) {
			d.save(old, item{Entry: next, stamp: e.Stamp})
			return
		}
		d.passEnd(e.At)
	}
	d.remove(old.key)
	d.reindex(old, 0)
	if bytes := d.setTombstone(old.key, e.Stamp, true); old.existed {
		d.buried += bytes
	}
}

// passEnd follows a write that is dropped since its end has come. No later call may run before that end, whatever its owner's clock shows.
func (d *Draft) passEnd(end int64) { d.Header.Time = max(d.Header.Time, end) }

// add applies an add. Its At is the end of the counter that its call added to, which may have passed since.
func (d *Draft) add(old held, e *function.Effect, now int64) {
	if (entry.Entry{Expires: e.At}).Ended(now) {
		if d.passEnd(e.At); old.existed && old.Expires == 0 { // the add has given it that end
			d.remove(old.key)
		}
		return
	}
	before := old.item
	if old.Ended(now) {
		d.endCounter(&old)
		before = item{}
	}
	sum, err := before.Add(e.N, e.At)
	if err != nil {
		return // no call gets this far, since it has seen the value
	}
	next := item{Entry: sum}
	if d.keepsTallies() {
		next.tally, next.firstEnd = d.tallied(before.tally, e.N), before.firstEnd
	}
	d.save(old, next)
}

// importValue stores a value from an archive. Any tally names another group's streams.
func (d *Draft) importValue(key string, stored []byte) {
	it, _ := decodeItem(stored)
	d.save(d.open(key), item{Entry: it.shown()})
}

// replace, store and remove keep count of the group's size.
func (d *Draft) replace(key string, old []byte, existed bool, value []byte) {
	if existed {
		d.Header.Bytes -= int64(len(key) + len(old))
	}
	d.Header.Bytes += int64(len(key) + len(value))
	d.change(Change{Key: key, Value: value}, old, existed)
}

func (d *Draft) store(key string, value []byte) {
	old, existed := d.Get(key)
	d.replace(key, old, existed, value)
}

func (d *Draft) remove(key string) {
	if old, ok := d.Get(key); ok {
		d.Header.Bytes -= int64(len(key) + len(old))
		if d.change(Change{Key: key, Deleted: true}, old, true); d.Header.Level == call.Causal && strings.HasPrefix(key, valueKeys) {
			it, _ := decodeItem(old)
			d.setTombstone(key, it.stamp, false) // a migration or an import can't wait for room, and no caller can repeat one at will
		}
	}
}
