package state

import (
	"bytes"
	"slices"

	"tagalong/internal/function"
)

// backdated is a site's write of one key, as of the time at which it ran. It matters if that key, or the value that the write gave it, has expired since.
type backdated struct {
	key     string
	effects []function.Effect
	found   []retained // that had yet to expire then
	present []byte     // the key's live value before the merge, or nil
}

// backdate lists those of a write that is about to be merged.
func (d *Draft) backdate(w *Write, now int64) (all []*backdated) {
	if !d.retains() || !w.HasCall() || w.Run.Now == 0 || w.Run.Now >= now {
		return nil
	}
	endedSince := func(e function.Effect) bool { return onValue(e) && w.Run.Now < e.At && e.At <= now }
	past, unswept := d.asOf(w), d.Header.Wake != 0 && d.Header.Wake <= now
	if !unswept && !past.differs() && !slices.ContainsFunc(w.Effects, endedSince) {
		return nil
	}
	byKey := map[string]*backdated{}
	for _, e := range only(w.Effects, onValue) {
		b := byKey[e.Key]
		if b == nil {
			b = &backdated{key: valueKeys + e.Key}
			b.present = bytes.Clone(d.openAt(b.key, now).stored)
			b.found, byKey[e.Key], all = past.of(b.key), b, append(all, b)
		}
		b.effects = append(b.effects, e)
	}
	return slices.DeleteFunc(all, func(b *backdated) bool { return len(b.found) == 0 && !slices.ContainsFunc(b.effects, endedSince) })
}

// replay gives what an edit makes of a value, or of none.
func (d *Draft) replay(key string, stored []byte, edit func(*Draft)) held {
	scratch := NewDraft(d.Header, d)
	scratch.changes.put(Change{Key: key, Value: stored, Deleted: stored == nil})
	edit(scratch)
	return scratch.open(key)
}

// skipBackdated tells a retained counter of a run that is skipped, as Merge tells a live one.
func (d *Draft) skipBackdated(b *backdated, first *Record) {
	for _, r := range b.found {
		d.retain(b.key, d.replay(b.key, r.stored, func(then *Draft) { then.skip(b.effects, first) }).stored)
	}
}

// applyBackdated follows Apply, and brings the retained values into line. A put that has prolonged a counter in time gets the adds that it had not seen.
func (d *Draft) applyBackdated(b *backdated, ran, now int64) {
	live := d.open(b.key)
	overwrite := slices.IndexFunc(b.effects, func(e function.Effect) bool { return !isAdd(&e) })
	if overwrite < 0 && live.existed && !bytes.Equal(live.stored, b.present) {
		return // a live counter has taken its adds
	}
	var first []byte
	if len(b.found) > 0 {
		first = b.found[0].stored
		d.release(&b.found[0])
	} else if !live.existed { // the write itself has given it an end
		first = b.present
	}
	left := d.replay(b.key, first, func(then *Draft) {
		then.Apply(b.effects, ran)
		for i := 1; overwrite >= 0 && i < len(b.found); i++ { // these began where the first would have gone on
			later := d.replay(b.key, b.found[i].stored, func(then *Draft) { then.Apply(b.effects, ran) })
			then.carry(b.key, later.item, b.effects[overwrite].Seen.Stream)
			d.release(&b.found[i])
		}
	})
	switch live = d.open(b.key); {
	case !left.existed:
	case left.Ended(now):
		d.retain(b.key, left.stored)
	case overwrite < 0:
	case b.present == nil:
		d.save(live, left.item)
	default:
		d.carry(b.key, left.item, b.effects[overwrite].Seen.Stream)
	}
}

// carry adds to a counter what other streams than one have added to another, which a put has made the same counter.
func (d *Draft) carry(key string, from item, own uint64) {
	theirs, old := decodeTally(from.tally), d.open(key)
	theirs.dropShares(func(s share) bool { return s.stream == own })
	count, err := old.count()
	if !old.existed || err != nil {
		return
	}
	next := old.item
	if len(theirs.shares) > 0 {
		t := decodeTally(old.tally)
		for _, s := range theirs.shares {
			n, _ := theirs.left(s)
			d.count(t, s.stream, n)
		}
		next = counter(count.plus(theirs.sum()), old.Expires, t)
	}
	if next.firstEnd = old.firstEnd; from.firstEnd != 0 && (old.firstEnd == 0 || from.firstEnd < old.firstEnd) {
		next.firstEnd = from.firstEnd
	}
	d.save(old, next)
}
