package state

import (
	"encoding/binary"
	"math"
	"slices"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// Large values get only a part of the room, so that they don't crowd out counters, which more writes need.
// Beyond it is a reserve for the counters that were there before it filled, since a cut-off site may be prolonging those.
const (
	maxRetained      = 3 * call.MaxGroupBytes
	maxRetainedLarge = call.MaxGroupBytes
	largeRetained    = 4 << 10
	maxRetainedHeirs = maxRetained + call.MaxGroupBytes // for later counters under their keys
	maxRetainedElder = maxRetainedHeirs + 2*maxRetained // what their marks and a group full of them can take
)

// retention sums up a group's retained values.
type retention struct {
	latest   int64 // end of any, which spares most merges a search
	bytes    int64
	fullAge  int64 // at which a number first found the room full, or zero
	dropped  gap   // for want of room
	outlived gap   // let go, though a site that the group has outlasted may need them
}

// gap sums up values that are missing: their latest end, the same among numbers, and the last Age at which one went.
type gap struct{ end, endOfNumbers, age int64 }

func (g *gap) add(r *retained) {
	it, _ := decodeItem(r.stored)
	if g.end, g.age = max(g.end, it.Expires), max(g.age, r.age); counts(it.Entry) {
		g.endOfNumbers = max(g.endOfNumbers, it.Expires)
	}
}

func (r *retention) Code(c *wire.Coder) {
	for _, field := range [...]*int64{
		&r.latest, &r.bytes, &r.fullAge, &r.dropped.end, &r.dropped.endOfNumbers, &r.dropped.age, &r.outlived.end, &r.outlived.endOfNumbers, &r.outlived.age,
	} {
		wire.Int(c, field)
	}
}

func retentionOf(keys Keys) (all retention) {
	if value, ok := keys.Get(retentionKey); ok {
		c := wire.Reading(value)
		all.Code(&c)
	}
	return all
}

// retainedBytes counts a retained value's two keys too.
func retainedBytes(name string, value []byte) int64 { return int64(2*len(name) + len(value)) }

func (d *Draft) retain(r *retained) {
	it, _ := decodeItem(r.stored)
	limit := int64(maxRetained)
	if len(it.Bytes) > largeRetained {
		limit = maxRetainedLarge
	}
	if !d.retainWithin(limit, r) && (!counts(it.Entry) || !d.retainInReserve(r)) {
		all := retentionOf(d)
		all.dropped.add(r)
		d.set(retentionKey, wire.Encode(&all))
	}
}

func (d *Draft) retainWithin(limit int64, r *retained) bool {
	r.age = d.Header.Requests.Age
	name, value := r.name(), wire.Encode(r)
	d.release(name)
	all := retentionOf(d)
	if all.latest, all.bytes = max(all.latest, r.end()), all.bytes+retainedBytes(name, value); all.bytes > limit {
		return false
	}
	d.set(retainedKeys+name, value)
	d.set(r.ageKey(), nil)
	d.set(retentionKey, wire.Encode(&all))
	return true
}

// retainInReserve takes a number that has found the room full.
func (d *Draft) retainInReserve(r *retained) bool {
	all := retentionOf(d)
	if all.fullAge == 0 && all.dropped.endOfNumbers == 0 {
		all.fullAge = d.Header.Requests.Age
		d.set(retentionKey, wire.Encode(&all))
	}
	if r.birth.age < all.fullAge && d.retainWithin(maxRetainedElder, r) {
		return true
	}
	heir := d.hasEveryCounter(r.key)
	if heir && d.retainWithin(maxRetainedHeirs, r) {
		return true
	}
	_, marked := d.Get(retainedKeys + r.key + bigEndian(markEnd))
	if _, live := d.Get(r.key); heir || marked || live {
		d.markCounters(r.key, math.MaxInt64)
	}
	return false
}

// hasEveryCounter is true of a key that has been retained since before the room filled, with no number left out.
func (d *Draft) hasEveryCounter(key string) bool {
	fullAge := retentionOf(d).fullAge
	if fullAge == 0 {
		return false
	}
	first := d.firstRetained(key)
	return first != nil && first.birth.age < fullAge
}

const markEnd = 1

// markCounters tells hasEveryCounter from which Age on a key lacks none. It retains a value that comes first, and ends before any write.
func (d *Draft) markCounters(key string, since int64) {
	mark := item{Entry: entry.Entry{Bytes: []byte("mark"), Expires: markEnd}}
	d.retainWithin(math.MaxInt64, &retained{key: key, stored: mark.encode(), birth: birth{age: since}})
}

func (d *Draft) firstRetained(key string) (first *retained) {
	from := retainedKeys + key + bigEndian(0)
	d.Scan(from, retainedKeys+key+bigEndian(endOfTime), func(name, value []byte) bool {
		if len(name) == len(from) {
			first = &retained{key: key}
			wire.MustDecode(value, first)
		}
		return first == nil
	})
	return first
}

// release drops the retained value of a name, if there is one.
func (d *Draft) release(name string) {
	value, ok := d.Get(retainedKeys + name)
	if !ok {
		return
	}
	r := retained{key: name[:len(name)-8]}
	wire.MustDecode(value, &r)
	ageKey, bytes := r.ageKey(), retainedBytes(name, value)
	d.delete(retainedKeys + name)
	d.delete(ageKey)
	all := retentionOf(d)
	all.bytes -= bytes
	d.set(retentionKey, wire.Encode(&all))
}

// releaseSeen drops a batch of the retained values that no write still to come has run on.
func (d *Draft) releaseSeen() {
	if d.Header.Level != call.Causal || retentionOf(d) == (retention{}) {
		return
	}
	seen, seenByAll := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, s := range Streams(d) {
		if seenByAll = min(seenByAll, s.Seen); !d.Header.outlasts(&s) {
			seen = min(seen, s.Seen)
		}
	}
	var old []string
	var room partRoom
	left := false
	d.Scan(retainedAgeKeys, after(retainedAgeKeys), func(key, _ []byte) bool {
		age := int64(binary.BigEndian.Uint64(key[len(retainedAgeKeys):]))
		if left = age >= seen || len(old) == 2*expiryBatch || !room.take(len(key)); !left {
			old = append(old, string(key[len(retainedAgeKeys)+8:]))
		}
		return !left
	})
	outlived := retentionOf(d).outlived
	for _, name := range old {
		if r := new(retained); seenByAll < seen && load(d, retainedKeys+name, r) && r.age >= seenByAll {
			outlived.add(r)
		}
		d.release(name)
	}
	was := retentionOf(d)
	all := was
	if g := all.dropped; max(g.age, all.fullAge) < seen {
		outlived = gap{max(outlived.end, g.end), max(outlived.endOfNumbers, g.endOfNumbers), max(outlived.age, g.age)}
		all.dropped, all.fullAge = gap{}, 0
	}
	if all.outlived = outlived; outlived.age < seenByAll {
		all.outlived = gap{}
	}
	if !left && all.dropped == (gap{}) && all.outlived == (gap{}) {
		d.delete(retentionKey)
	} else if all != was {
		d.set(retentionKey, wire.Encode(&all))
	}
}

func putsNumber(e function.Effect) bool { return e.Op == function.Put && counts(entryOf(&e)) }

// NoteEndless sets Run.Endless, from the state that the write's site lays it over.
func (w *Write) NoteEndless(before Keys) {
	w.Run.Endless = w.Run.Local && slices.ContainsFunc(w.Effects, putsNumber) && !slices.ContainsFunc(w.Effects, func(e function.Effect) bool {
		old, _ := Values{Keys: before}.Entry(e.Key)
		return putsNumber(e) && (e.At != 0 || old.Expires != 0)
	})
}

// LacksValuesFor reports whether a stream's next write may need an expired value that there was no room for.
// A second run may read any, and a put of a number may prolong a counter. A write that was called saved is merged all the same.
func (d *Draft) LacksValuesFor(s *Stream, w *Write) bool {
	if !w.Run.Local {
		return false
	}
	all := retentionOf(d)
	lacksCounter := func(e function.Effect) bool {
		return putsNumber(e) &&
			(w.Run.Now < all.outlived.endOfNumbers && !w.Run.Endless || w.Run.Now < all.dropped.endOfNumbers && !d.hasEveryCounter(valueKeys+e.Key))
	}
	return w.Run.Now < max(all.dropped.end, all.outlived.end) && (s.Doubts(w) || slices.ContainsFunc(w.Effects, lacksCounter)) && !d.Repeats(w)
}
