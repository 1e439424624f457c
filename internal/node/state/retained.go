package state

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A site's write may reach the owner after a key that it ran on has expired. So a causal group retains such values, unseen by calls,
// until every site with a stream has seen them go. Like request records, they don't count in its size.
// See journal/decisions/bounded-and-causal/retained-values.md.
const (
	latestRetainedKey = streamKeys + "x" // the latest end of any, which spares most merges a search
	retainedKeys      = streamKeys + "y" // a value's key, and its end
	retainedAgeKeys   = streamKeys + "z" // the Age at which it went, and then the same
)

// retained is a value that has expired.
type retained struct {
	key    string
	age    int64
	stored []byte
}

func (r *retained) Code(c *wire.Coder) {
	wire.Int(c, &r.age)
	wire.Bytes(c, &r.stored)
}

func (r *retained) end() int64 {
	end, _ := splitValue(r.stored)
	return end
}

func (r *retained) name() string { return r.key + bigEndian(uint64(r.end())) }

func (r *retained) ageKey() string { return retainedAgeKeys + bigEndian(uint64(r.age)) + r.name() }

func wellFormedRetained(key string, value []byte) bool {
	switch key[:len(retainedKeys)] {
	case latestRetainedKey:
		return key == latestRetainedKey && len(value) == 8
	case retainedAgeKeys:
		return len(key) > len(retainedAgeKeys)+8
	}
	r := retained{key: key[len(retainedKeys):max(len(key)-8, len(retainedKeys))]}
	return wire.Decode(value, &r) == nil && strings.HasPrefix(r.key, valueKeys) && wellFormedValue(r.stored) && key == retainedKeys+r.name()
}

func (d *Draft) retains() bool {
	return d.Header.Level == call.Causal && d.Cluster >= version.Third && !mutant.On("an expired value is gone for late writes too")
}

func latestRetained(keys Keys) int64 {
	if value, ok := keys.Get(latestRetainedKey); ok {
		return int64(binary.BigEndian.Uint64(value))
	}
	return 0
}

// expireValue removes a value that has ended.
func (d *Draft) expireValue(key string) {
	if d.retains() && hasStreams(d) {
		stored, _ := d.Get(key)
		d.retain(key, bytes.Clone(stored))
	}
	d.remove(key)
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

func (d *Draft) retain(key string, stored []byte) {
	r := retained{key, d.Header.Requests.Age, stored}
	if same := (retained{key: key}); load(d, retainedKeys+r.name(), &same) {
		d.release(&same)
	}
	d.set(retainedKeys+r.name(), wire.Encode(&r))
	d.set(r.ageKey(), nil)
	if r.end() > latestRetained(d) {
		d.set(latestRetainedKey, []byte(bigEndian(uint64(r.end()))))
	}
}

func (d *Draft) release(r *retained) {
	d.delete(retainedKeys + r.name())
	d.delete(r.ageKey())
}

// releaseSeen drops a batch of the retained values that no write still to come has run on.
func (d *Draft) releaseSeen() {
	if d.Header.Level != call.Causal || latestRetained(d) == 0 {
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
			old = append(old, string(key))
		}
		return !left
	})
	for _, key := range old {
		d.delete(key)
		d.delete(retainedKeys + key[len(retainedAgeKeys)+8:])
	}
	if !left {
		d.delete(latestRetainedKey)
	}
}

// asOf is a state as a site's write finds it: with the values that had yet to expire when it ran.
type asOf struct {
	present  *Draft
	now, age int64 // the write's, and its copy's
}

func (d *Draft) asOf(w *Write) *asOf { return &asOf{d, w.Run.Now, w.Record.Age} }

// differs is false if no such value can exist.
func (p *asOf) differs() bool { return latestRetained(p.present) > p.now }

// between lists them by a range of their names. A key's come in the order of their ends.
func (p *asOf) between(from, to string) (found []retained) {
	p.present.Scan(retainedKeys+from, retainedKeys+to, func(key, value []byte) bool {
		r := retained{key: string(key[len(retainedKeys) : len(key)-8])}
		if wire.MustDecode(value, &r); r.end() > p.now && r.age >= p.age {
			r.stored = bytes.Clone(r.stored)
			found = append(found, r)
		}
		return true
	})
	return found
}

// of lists those of one key.
func (p *asOf) of(key string) (found []retained) {
	for _, r := range p.between(key+bigEndian(uint64(p.now)), key+bigEndian(endOfTime)) {
		if r.key == key {
			found = append(found, r)
		}
	}
	return found
}

// Get implements Keys.
func (p *asOf) Get(key string) ([]byte, bool) {
	if found := p.of(key); len(found) > 0 {
		return found[0].stored, true
	}
	return p.present.Get(key)
}

// Scan implements Keys.
func (p *asOf) Scan(from, to string, visit func(key, value []byte) bool) {
	both := NewDraft(Header{}, p.present)
	for _, r := range p.between(from, to+"\xff") {
		if _, has := both.changes.get(r.key); !has {
			both.changes.put(Change{Key: r.key, Value: r.stored})
		}
	}
	both.Scan(from, to, visit)
}
