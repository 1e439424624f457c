package state

import (
	"bytes"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A site's write may reach the owner after a key that it ran on has expired. So a causal group retains such values, unseen by calls,
// until every site with a stream has seen them go. They don't count in its size, but have a limit of their own (retention.go).
// See journal/decisions/bounded-and-causal/retained-values.md.
const (
	retentionKey    = streamKeys + "x" // a retention
	retainedKeys    = streamKeys + "y" // a value's key, and its end
	retainedAgeKeys = streamKeys + "z" // the Age at which it went, and then the same
)

// retained is a value that has expired.
type retained struct {
	key     string
	age     int64
	version uint64 // the group's when it went
	stored  []byte
	birth   birth
	// The streams whose late writes have changed its key, and those whose skipped runs did so by a put or delete that counted after it had gone.
	writtenBy, replacedBy []uint64
}

// birth is when a key with an end began to exist. If that isn't known its time is zero, and its age is when it got an end.
// The key's entry among those due holds it.
type birth struct{ time, age int64 }

func (b *birth) Code(c *wire.Coder) {
	wire.Int(c, &b.time)
	wire.Int(c, &b.age)
}

// birthOf gives the encoded birth of a key that is about to change, or nil.
func (d *Draft) birthOf(old held) []byte {
	switch {
	case !d.retains():
		return nil
	case old.Expires != 0:
		value, _ := d.Get(dueEntry(old.Expires, old.key))
		return bytes.Clone(value)
	case !old.existed && d.ran != 0:
		return wire.Encode(&birth{d.ran, d.Header.Requests.Age})
	}
	return wire.Encode(&birth{age: d.Header.Requests.Age})
}

// antedate notes that a key existed at a time, so that a second run from then on finds it if it ends first.
func (d *Draft) antedate(key string, at int64) {
	var born birth
	if live := d.open(key); live.Expires != 0 && wire.Decode(d.birthOf(live), &born) == nil && at < born.time {
		born.time = at
		d.scheduleWith(live.Expires, key, wire.Encode(&born))
	}
}

func include(streams []uint64, stream uint64) []uint64 {
	if slices.Contains(streams, stream) {
		return streams
	}
	return append(streams, stream)
}

func (r *retained) Code(c *wire.Coder) {
	wire.Int(c, &r.age)
	wire.Bytes(c, &r.stored)
	wire.Uint(c, &r.version)
	r.birth.Code(c)
	wire.Each(c, &r.writtenBy, wire.Uint)
	wire.Each(c, &r.replacedBy, wire.Uint)
}

func (r *retained) end() int64 {
	end, _ := splitValue(r.stored)
	return end
}

func (r *retained) name() string { return r.key + bigEndian(uint64(r.end())) }

func (r *retained) ageKey() string { return retainedAgeKeys + bigEndian(uint64(r.age)) + r.name() }

func wellFormedRetained(key string, value []byte) bool {
	switch key[:len(retainedKeys)] {
	case retentionKey:
		return key == retentionKey && wire.Decode(value, new(retention)) == nil
	case retainedAgeKeys:
		return len(key) > len(retainedAgeKeys)+8
	}
	r := retained{key: key[len(retainedKeys):max(len(key)-8, len(retainedKeys))]}
	return wire.Decode(value, &r) == nil && strings.HasPrefix(r.key, valueKeys) && wellFormedValue(r.stored) && key == retainedKeys+r.name()
}

func (d *Draft) retains() bool {
	return d.Header.Level == call.Causal && d.Cluster >= version.Third && !mutant.On("an expired value is gone for late writes too")
}

// expireValue removes a value that has ended.
func (d *Draft) expireValue(key string) {
	if d.retains() && hasStreams(d) {
		old := d.open(key)
		r := retained{key: key, version: d.Header.Version, stored: bytes.Clone(old.stored)}
		if wire.Decode(d.birthOf(old), &r.birth) != nil {
			r.birth = birth{}
		}
		d.remove(key)
		d.retain(&r)
	} else {
		d.remove(key)
	}
}

func hasStreams(keys Keys) (found bool) {
	keys.Scan(openKeys, after(openKeys), func(_, _ []byte) bool {
		found = true
		return false
	})
	return found
}

// openAt is open for a change that would otherwise replace an ended value before the sweep has retained it.
func (d *Draft) openAt(key string, now int64) held {
	old := d.open(key)
	if !old.Ended(now) || !d.retains() {
		return old
	}
	d.expireValue(key)
	d.reindex(old, 0)
	return held{key: key}
}
