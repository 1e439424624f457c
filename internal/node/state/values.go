package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Values shows a function its own keys, less those that have ended by Now: the sweep that removes them may be late, or far away.
type Values struct {
	Keys Keys
	Now  int64
}

// item is an entry as it is stored: its kind, negated, unless it is plain; its expiry; its bytes; and a causal counter's tally.
// The first two are varints, and an expiry is never negative. A renewed counter begins with renewedMark and its firstEnd.
type item struct {
	entry.Entry
	tally []byte
	// firstEnd is the earliest end that a put has taken from this causal counter while it lived, or zero.
	firstEnd int64
}

const renewedMark = -8

func decodeItem(stored []byte) (it item, ok bool) {
	first, n := binary.Varint(stored)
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
	stored := make([]byte, 0, 8+len(it.Bytes)+len(it.tally))
	if it.firstEnd != 0 {
		stored = binary.AppendVarint(binary.AppendVarint(stored, renewedMark), it.firstEnd)
	}
	if it.Kind != entry.Plain {
		stored = binary.AppendVarint(stored, -int64(it.Kind))
	}
	return append(append(binary.AppendVarint(stored, it.Expires), it.Bytes...), it.tally...)
}

// counter gives the item that holds a count. The tally is nil outside a causal group, whose calls see every overflow coming.
func counter(count wide, expires int64, t *tally) item {
	it := item{Entry: entry.Entry{Kind: entry.Counter, Bytes: entry.AppendBinary(make([]byte, 0, 8), count.clamped()), Expires: expires}}
	if t != nil {
		t.excess = count.minus(wide{n: count.clamped()})
		it.tally = wire.Encode(t)
	}
	return it
}

// excess is by how much a counter lies beyond its eight bytes.
func (it item) excess() wide {
	if len(it.tally) == 0 {
		return wide{}
	}
	if n := entry.Binary(it.Bytes); n != math.MaxInt64 && n != math.MinInt64 {
		return wide{}
	}
	return decodeTally(it.tally).excess
}

func (it item) count() (wide, error) {
	n, err := it.Count()
	return it.excess().plus(wide{n: n}), err
}

// shown is the entry that calls see. A count that has passed 64 bits is a value, so a get gives it whole, and counting it fails.
func (it item) shown() entry.Entry {
	if it.excess() == (wide{}) {
		return it.Entry
	}
	count, _ := it.count()
	return entry.Entry{Kind: entry.Value, Bytes: count.decimal(), Expires: it.Expires}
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
func (v Values) Entry(key string) (entry.Entry, bool) {
	if stored, ok := v.Keys.Get(valueKeys + key); ok {
		return v.live(stored)
	}
	return entry.Entry{}, false
}

// Entries implements function.State.
func (v Values) Entries(prefix, from string, visit func(key []byte, e entry.Entry) bool) {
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

// Witness notes in the effects of a call that ran on these values what the call had seen. Stream is its site's, or zero at an owner.
func (v Values) Witness(effects []function.Effect, stream uint64) {
	committed, version := v.Keys, uint64(0)
	if view, ok := v.Keys.(*Draft); ok {
		committed, version = view.base, view.began // a site's pending writes may yet prove to be repeats: see hiding
	}
	tallyOf := func(key string) []byte {
		stored, _ := committed.Get(valueKeys + key)
		it, _ := decodeItem(stored)
		return bytes.Clone(it.tally)
	}
	for i := range effects {
		e := &effects[i]
		if isAdd(e) {
			e.Seen = function.Seen{Now: v.Now, Stream: stream}
		} else if stream != 0 && (e.Op == function.Delete || e.Op == function.Put && (counts(entryOf(e)) || v.isCounter(e.Key))) {
			e.Seen = function.Seen{Now: v.Now, Stream: stream, Tally: tallyOf(e.Key), Version: version}
		}
	}
	for _, e := range v.endings(effects) {
		if e.Seen.Tally, e.Seen.Version = tallyOf(e.Key), version; stream == 0 || len(e.Seen.Tally) == 0 {
			e.Seen.Tally = wire.Encode(new(tally))
		}
	}
}

func (v Values) isCounter(key string) bool {
	stored, _ := v.Keys.Get(valueKeys + key)
	it, _ := decodeItem(stored)
	return it.Kind == entry.Counter
}

// endings picks the adds that give an end to a counter which had none. Such an add is a delete too, though a later one.
// It is the only kind of add whose Seen has a Tally.
func (v Values) endings(effects []function.Effect) (found []*function.Effect) {
	if !slices.ContainsFunc(effects, func(e function.Effect) bool { return e.Op == function.AddFor }) {
		return nil
	}
	endless := map[string]bool{} // of the keys that the call has written so far
	for i := range effects {
		e := &effects[i]
		was, written := endless[e.Key]
		if e.Op == function.AddFor && !written {
			old, exists := v.Entry(e.Key)
			was = exists && old.Expires == 0
		}
		if e.Op == function.AddFor && was {
			found = append(found, e)
		}
		if onValue(*e) {
			endless[e.Key] = e.Op != function.Delete && e.At == 0
		}
	}
	return found
}

func isAdd(e *function.Effect) bool { return e.Op == function.Add || e.Op == function.AddFor }

func isEnding(e *function.Effect) bool { return isAdd(e) && len(e.Seen.Tally) > 0 }

func entryOf(put *function.Effect) entry.Entry {
	return entry.Entry{Kind: put.Kind, Bytes: put.Value, Expires: put.At}
}

// counts reports whether an entry can be added to.
func counts(e entry.Entry) bool {
	_, err := e.Count()
	return err == nil
}

// Apply adds a call's effects to the draft. It never fails, since a causal group's merge may not: callers check the size afterwards.
// Now is zero in a site's view of its own writes.
func (d *Draft) Apply(effects []function.Effect, now int64) { d.applyRun(effects, now, now) }

// applyRun is Apply for a call that ran at an earlier time.
func (d *Draft) applyRun(effects []function.Effect, ran, now int64) {
	d.counted, d.Header.Unwritten, d.applied, d.ran = d.counted[:0], false, true, ran
	for i := range effects {
		switch e := &effects[i]; e.Op {
		case function.Put, function.Delete:
			d.overwrite(d.openAt(valueKeys+e.Key, now), e, now)
		case function.Add, function.AddFor:
			d.add(d.openAt(valueKeys+e.Key, now), e, now)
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

func (d *Draft) save(old held, it item) {
	d.replace(old.key, old.stored, old.existed, it.encode())
	d.reindex(old, it.Expires)
}

// reindex follows a change of a key's end. Zero is none.
func (d *Draft) reindex(old held, expires int64) {
	if old.Expires == expires {
		return
	}
	born := d.birthOf(old)
	if old.Expires != 0 {
		d.unschedule(old.Expires, old.key)
	}
	if expires != 0 {
		d.scheduleWith(expires, old.key, born)
	}
}

// overwrite applies a put or a delete. The adds that it had not seen come after it, unless it leaves a value that takes none.
func (d *Draft) overwrite(old held, e *function.Effect, now int64) {
	now = max(now, e.Seen.Now)
	next := item{Entry: entryOf(e)}
	removes := e.Op == function.Delete || next.Ended(now)
	renews := d.Header.Level == call.Causal && !removes && (old.Expires != 0 || old.firstEnd != 0) && !old.Ended(now) && counts(old.Entry) && counts(next.Entry)
	if removes {
		next.Entry = entry.Entry{Expires: old.Expires}
	}
	if len(old.tally) > 0 && !old.Ended(now) && counts(next.Entry) {
		t := decodeTally(old.tally)
		if t.hidesFrom(e.Seen) {
			d.retract(t, xxhash.Sum64String(e.Key))
		}
		if unseen := t.without(e.Seen); len(unseen.shares) > 0 {
			start, _ := next.count()
			next, removes = counter(start.plus(unseen.sum()), next.Expires, unseen), false
		}
	}
	if renews {
		next.firstEnd = old.firstEndUnder(next.Expires)
	}
	if len(d.counted) > 0 {
		d.counted = append(d.counted, counted{sum: sum{key: xxhash.Sum64String(e.Key)}, overwrites: true})
	}
	if removes {
		d.remove(old.key)
		d.reindex(old, 0)
	} else {
		d.save(old, next)
	}
}

// firstEndUnder gives a live counter's firstEnd once a put has given it an end, or none.
func (it item) firstEndUnder(expires int64) int64 {
	if it.Expires == 0 || it.Expires == expires {
		return it.firstEnd
	}
	return min(cmp.Or(it.firstEnd, it.Expires), it.Expires)
}

// add applies an add. Its At is the end of the counter that its call added to, which may no longer be the one that is here.
func (d *Draft) add(old held, e *function.Effect, now int64) {
	at := e.Seen.Now
	if e.At != 0 {
		at = max(at, now)
	}
	ending := isEnding(e) // so no put has replaced its end, which is its own
	renewed := !ending && old.firstEnd != 0 && old.firstEnd <= e.At && !old.Ended(at) && !mutant.On("add misses its renewed counter")
	// A write that it had not seen has given the counter an end first, and an add keeps that.
	forestalled := ending && d.Header.Level == call.Causal && old.Expires > e.At && !old.Ended(at)
	if outlived(e, at) && !renewed && !forestalled {
		if ending && old.existed && counts(old.Entry) && !mutant.On("counter misses the end that an add gave it") {
			d.overwrite(old, &function.Effect{Op: function.Delete, Key: e.Key, Seen: e.Seen}, now)
		}
		return
	}
	next := old.item
	if old.Ended(at) {
		next = item{}
	}
	count, err := next.count()
	if err != nil && !mutant.On("add garbles a concurrent put") {
		return // the put wins, as if it had come second
	}
	if next.Expires == 0 && (next.Bytes == nil || e.Op == function.AddFor && !outlived(e, at)) {
		next.Expires = mutant.Zero("late add makes a counter permanent", e.At)
	}
	var t *tally
	if d.Header.Level == call.Causal {
		old.stored = bytes.Clone(old.stored) // a tally may read other keys
		t = d.tallied(next.tally, e)
	}
	sum := counter(count.plus(wide{n: e.N}), next.Expires, t)
	if sum.firstEnd = next.firstEnd; forestalled { // its site's next adds name the end that it gave
		sum.firstEnd = min(cmp.Or(next.firstEnd, e.At), e.At)
	}
	d.save(old, sum)
}

// outlived reports whether an add comes after the end of its counter.
func outlived(add *function.Effect, now int64) bool {
	return entry.Entry{Expires: add.At}.Ended(now) && !mutant.On("add outlives its counter")
}

// importValue stores a value from an archive. Its tally names another group's streams, and every later delete has seen it all.
func (d *Draft) importValue(key string, stored []byte) {
	it, _ := decodeItem(stored)
	d.save(d.open(key), item{Entry: it.shown()})
}

// Difference gives the effects that turn a function's key, as one state has it, into what another has.
func Difference(key string, before, after Keys, now int64) []function.Effect {
	old, existed := Values{before, now}.Entry(key)
	old.Bytes = bytes.Clone(old.Bytes) // the two may share a disk
	next, exists := Values{after, now}.Entry(key)
	switch {
	case existed == exists && old.Kind == next.Kind && old.Expires == next.Expires && bytes.Equal(old.Bytes, next.Bytes):
		return nil
	case !exists:
		return []function.Effect{{Op: function.Delete, Key: key}}
	case next.Kind != entry.Counter:
		return []function.Effect{{Op: function.Put, Key: key, Kind: next.Kind, Value: bytes.Clone(next.Bytes), At: next.Expires}}
	}
	add := function.Effect{Op: function.AddFor, Key: key, N: entry.Binary(next.Bytes), At: next.Expires, Seen: function.Seen{Now: now}}
	if count, err := old.Count(); err == nil && (old.Expires == 0 || old.Expires == next.Expires) {
		return adds(add, count, add.N)
	}
	return []function.Effect{{Op: function.Delete, Key: key}, add}
}

// adds gives effects like one that take a counter from a count to another. It takes several if the two are far apart.
func adds(like function.Effect, from, to int64) (effects []function.Effect) {
	for left := (wide{n: to}).minus(wide{n: from}); effects == nil || left != (wide{}); left = left.minus(wide{n: like.N}) {
		like.N = left.clamped()
		effects = append(effects, like)
	}
	return effects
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
		d.change(Change{Key: key, Deleted: true}, old, true)
	}
}

// CodeEffect encodes an effect for a causal stream. A bit in its Op says that Kind and Seen follow, and another that Seen has a Version.
func CodeEffect(c *wire.Coder, e *function.Effect) {
	const long, versioned = 0x40, 0x20
	op := e.Op
	if e.Kind != entry.Plain || e.Seen.Now != 0 || e.Seen.Stream != 0 {
		op |= long
	}
	if e.Seen.Version != 0 {
		op |= versioned
	}
	wire.Uint(c, &op)
	if c.Reads() {
		e.Op = op &^ (long | versioned)
	}
	wire.View(c, &e.Key)
	wire.Bytes(c, &e.Value)
	wire.Int(c, &e.N)
	wire.Int(c, &e.At)
	wire.String(c, &e.To.Function)
	wire.String(c, &e.To.Name)
	wire.String(c, &e.Method)
	if op&long != 0 {
		wire.Uint(c, &e.Kind)
		wire.Int(c, &e.Seen.Now)
		wire.Uint(c, &e.Seen.Stream)
		wire.Bytes(c, &e.Seen.Tally)
	}
	if op&versioned != 0 {
		wire.Uint(c, &e.Seen.Version)
	}
	c.Require(func() bool {
		return (e.Kind == entry.Plain || e.Kind == entry.Value && len(e.Value) == 8) && (e.At >= 0 || e.Op == function.SetTimer) &&
			(len(e.Seen.Tally) == 0 || wire.Decode(e.Seen.Tally, new(tally)) == nil)
	})
}
