package state

import (
	"encoding/binary"
	"math"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// Large values get only a part of the room, so that they don't crowd out counters, which more writes need.
const (
	maxRetained      = 3 * call.MaxGroupBytes
	maxRetainedLarge = call.MaxGroupBytes
	largeRetained    = 4 << 10
)

// retention sums up a group's retained values.
type retention struct {
	latest int64 // end of any, which spares most merges a search
	bytes  int64
	// Of those that there was no room for: the latest end, the same among numbers, and the last Age at which one went.
	gap, gapInNumbers, gapAge int64
}

func (r *retention) Code(c *wire.Coder) {
	for _, field := range [...]*int64{&r.latest, &r.bytes, &r.gap, &r.gapInNumbers, &r.gapAge} {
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
	r.age = d.Header.Requests.Age
	name, value := r.name(), wire.Encode(r)
	d.release(name)
	all, limit := retentionOf(d), int64(maxRetained)
	it, _ := decodeItem(r.stored)
	if len(it.Bytes) > largeRetained {
		limit = maxRetainedLarge
	}
	if bytes := all.bytes + retainedBytes(name, value); bytes <= limit {
		d.set(retainedKeys+name, value)
		d.set(r.ageKey(), nil)
		all.latest, all.bytes = max(all.latest, it.Expires), bytes
	} else if all.gap, all.gapAge = max(all.gap, it.Expires), r.age; counts(it.Entry) {
		all.gapInNumbers = max(all.gapInNumbers, it.Expires)
	}
	d.set(retentionKey, wire.Encode(&all))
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
	seen := int64(math.MaxInt64)
	for _, s := range Streams(d) {
		if !d.Header.outlasts(&s) {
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
	for _, name := range old {
		d.release(name)
	}
	if !left && retentionOf(d).gapAge < seen {
		d.delete(retentionKey)
	}
}

// LacksValuesFor reports whether a stream's next write may need an expired value that there was no room for.
// A second run may read any, and a put of a number may prolong a counter. A write that was called saved is merged all the same.
func (d *Draft) LacksValuesFor(s *Stream, w *Write) bool {
	if !w.Run.Local {
		return false
	}
	all := retentionOf(d)
	putsNumber := func(e function.Effect) bool { return e.Op == function.Put && counts(entryOf(&e)) }
	return (w.Run.Now < all.gap && s.Doubts(w) || w.Run.Now < all.gapInNumbers && slices.ContainsFunc(w.Effects, putsNumber)) && !d.Repeats(w)
}
