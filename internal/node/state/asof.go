package state

import (
	"bytes"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// asOf is a state as a site's write finds it: with the values that had yet to expire when it ran.
type asOf struct {
	present  *Draft
	now, age int64 // the write's, and its copy's
	stream   uint64
	write    *Write
}

func (d *Draft) asOf(w *Write) *asOf { return &asOf{d, w.Run.Now, w.Record.Age, w.From, w} }

// differs is false if no such value can exist.
func (p *asOf) differs() bool { return retentionOf(p.present).latest > p.now }

// between lists them by a range of their names. A key's come in the order of their ends.
func (p *asOf) between(from, to string) (found []retained) {
	p.present.Scan(retainedKeys+from, retainedKeys+to, func(key, value []byte) bool {
		r := retained{key: string(key[len(retainedKeys) : len(key)-8])}
		if wire.MustDecode(value, &r); p.endOf(&r) > p.now && r.age >= p.age && !slices.Contains(r.replacedBy, p.stream) {
			r.stored = bytes.Clone(r.stored)
			found = append(found, r)
		}
		return true
	})
	return found
}

// endOf gives a value's end by the write's time. If its site had already begun the next counter, that end has been put off since.
func (p *asOf) endOf(r *retained) int64 {
	addsToNext := func(e function.Effect) bool { return isAdd(&e) && e.At > r.end() && valueKeys+e.Key == r.key }
	if p.write.Run.Leapt > 0 && slices.Contains(r.writtenBy, p.stream) && slices.ContainsFunc(p.write.Effects, addsToNext) &&
		!mutant.On("a second run finds a value whose end was put off past it") {
		return r.end() - p.write.Run.Leapt
	}
	return r.end()
}

// of lists those of one key.
func (p *asOf) of(key string) []retained {
	return slices.DeleteFunc(p.between(key+bigEndian(uint64(p.now)), key+bigEndian(endOfTime)), func(r retained) bool { return r.key != key })
}

// precedes is true of a value that began after the write ran.
func (p *asOf) precedes(r *retained) bool {
	return r.birth.time > p.now && r.birth.age > p.age && !slices.Contains(r.writtenBy, p.stream)
}

// shown gives the one of a key that a second run sees, or nil.
func (p *asOf) shown(key string) []byte {
	found := p.of(key)
	if len(found) == 0 || p.precedes(&found[0]) {
		return nil
	}
	// The counted runs of its site's adds may have gone to a later counter. A put takes those, so it must see them.
	resent := p.echoesIn(p.present.open(key).stored)
	for _, later := range found[1:] {
		resent = resent.plus(p.echoesIn(later.stored))
	}
	it, _ := decodeItem(found[0].stored)
	if count, err := it.count(); err == nil && resent != (wide{}) {
		return counter(count.plus(resent), it.Expires, decodeTally(it.tally)).encode()
	}
	return found[0].stored
}

// echoesIn sums the adds in a value that the stream has run too.
func (p *asOf) echoesIn(stored []byte) (sum wide) {
	it, _ := decodeItem(stored)
	t := decodeTally(it.tally)
	own := slices.DeleteFunc(slices.Clone(t.echoes), func(e echo) bool { return !slices.Contains(e.seenBy, p.stream) || e.hiding != hiding{} })
	for _, e := range t.except(own, func(e *echo) bool { return e.taken }) {
		sum = sum.plus(e.n)
	}
	return sum
}

// Get implements Keys.
func (p *asOf) Get(key string) ([]byte, bool) {
	if stored := p.shown(key); stored != nil {
		return stored, true
	}
	return p.present.Get(key)
}

// Scan implements Keys.
func (p *asOf) Scan(from, to string, visit func(key, value []byte) bool) {
	both, done := NewDraft(Header{}, p.present), map[string]bool{}
	var r retained
	var keys []string
	p.present.Scan(retainedKeys+from, retainedKeys+to+"\xff", func(name, value []byte) bool {
		c := wire.Reading(value)
		if r.Code(&c); r.end() > p.now && r.age >= p.age && !p.precedes(&r) {
			keys = append(keys, string(name[len(retainedKeys):len(name)-8]))
		}
		return true
	})
	for _, key := range keys {
		if done[key] {
			continue
		}
		done[key] = true
		if stored := p.shown(key); stored != nil {
			both.changes.put(Change{Key: key, Value: stored})
		}
	}
	both.Scan(from, to, visit)
}
