package state

import (
	"bytes"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
)

// backdated is a site's write of one key, as of the time at which it ran. It matters if that key, or the value that the write gave it, has expired since.
type backdated struct {
	key     string
	stream  uint64
	effects []function.Effect
	found   []retained // that had yet to expire then; only the first, for adds that count
	present []byte     // the key's live value before the merge, or nil
}

// backdate lists those of a write that is about to be merged.
func (d *Draft) backdate(w *Write, now int64) (all []*backdated) {
	if !d.retains() || !w.HasCall() || w.Run.Now == 0 || w.Run.Now >= now {
		return nil
	}
	skipped := w.ID != "" && d.Repeats(w)
	for _, e := range w.Effects {
		if onValue(e) && e.Op != function.Delete && !outlived(&e, now) && !skipped {
			d.antedate(valueKeys+e.Key, w.Run.Now) // here it may have begun later
		}
	}
	return d.meetingEnds(w, now)
}

// ApplyAsOf is Apply for the owner's own run. A key may have ended since that began, and a cut-off site may have prolonged it.
func (d *Draft) ApplyAsOf(effects []function.Effect, ran, now int64) {
	var late []*backdated
	if 0 < ran && ran < now && d.retains() && !mutant.On("an owner's run misses a key that ends meanwhile") {
		if late = d.meetingEnds(&Write{Effects: effects, Run: Run{Now: ran}}, now); len(late) > 0 && !hasStreams(d) {
			late = nil
		}
	}
	d.Apply(effects, now)
	for _, b := range late {
		d.applyBackdated(b, ran, now)
	}
}

// meetingEnds lists a write's keys that have ended since it ran.
func (d *Draft) meetingEnds(w *Write, now int64) (all []*backdated) {
	endedSince := func(e function.Effect) bool { return onValue(e) && w.Run.Now < e.At && e.At <= now }
	past, unswept := d.asOf(w), d.Header.Wake != 0 && d.Header.Wake <= now
	if !unswept && !past.differs() && !slices.ContainsFunc(w.Effects, endedSince) {
		return nil
	}
	byKey := map[string]*backdated{}
	for _, e := range only(w.Effects, onValue) {
		b := byKey[e.Key]
		if b == nil {
			b = &backdated{key: valueKeys + e.Key, stream: w.From}
			b.present = bytes.Clone(d.openAt(b.key, now).stored)
			byKey[e.Key], all = b, append(all, b)
		}
		b.effects = append(b.effects, e)
	}
	for _, b := range all {
		if b.found = past.firstOf(b.key); len(b.found) > 0 && (b.overwrite() >= 0 || w.ID != "" && d.Repeats(w)) {
			b.found = past.of(b.key)
		}
	}
	return slices.DeleteFunc(all, func(b *backdated) bool { return len(b.found) == 0 && !slices.ContainsFunc(b.effects, endedSince) })
}

// replay gives what an edit makes of a value, or of none.
func (d *Draft) replay(key string, stored []byte, edit func(*Draft)) held {
	scratch := NewDraft(d.Header, d)
	scratch.replays = true
	scratch.changes.put(Change{Key: key, Value: stored, Deleted: stored == nil})
	edit(scratch)
	return scratch.open(key)
}

// overwrite is the index of its first put or delete, or -1.
func (b *backdated) overwrite() int {
	return slices.IndexFunc(b.effects, func(e function.Effect) bool { return !isAdd(&e) })
}

// skipBackdated tells the retained values of a run that is skipped, as Merge tells a live one.
// Those that had gone before the counted run lack its changes, which the stream's later writes must see.
func (d *Draft) skipBackdated(b *backdated, first *Record) {
	for _, r := range b.found {
		r.stored = d.replay(b.key, r.stored, func(then *Draft) { then.skip(b.effects, first) }).stored
		if r.writtenBy = include(r.writtenBy, b.stream); r.version < first.Version && b.overwrite() >= 0 {
			r.replacedBy = append(r.replacedBy, b.stream)
		}
		d.retain(&r)
	}
}

// applyBackdated follows Apply, and brings the retained values into line. A put that has prolonged a counter in time gets the adds that it had not seen.
func (d *Draft) applyBackdated(b *backdated, ran, now int64) {
	live, overwrite := d.open(b.key), b.overwrite()
	if overwrite < 0 && live.existed && !bytes.Equal(live.stored, b.present) {
		return // a live counter has taken its adds
	}
	if d.hasEveryCounter(b.key) {
		d.markCounters(b.key, 0) // the value that shows it may be about to live again
	}
	r := retained{key: b.key, version: d.Header.Version + 1}
	if len(b.found) > 0 {
		r = b.found[0]
		d.release(r.name())
	} else if !live.existed { // the write itself has given it an end
		r.stored = b.present
	}
	if r.stored == nil {
		r.birth = birth{ran, d.Header.Requests.Age}
	}
	var unseen item
	left := d.replay(b.key, r.stored, func(then *Draft) {
		if then.Apply(b.effects, ran); overwrite < 0 { // for the write's Origin: another site may have run it too
			d.counted = append(d.counted, then.counted...)
		} else {
			d.joinLater(then, b, ran)
			unseen = then.leftByPut(b.key)
		}
	})
	switch live = d.open(b.key); {
	case !left.existed:
	case left.Ended(now):
		if r.stored, r.writtenBy = left.stored, include(r.writtenBy, b.stream); overwrite >= 0 {
			r.version = d.Header.Version + 1
		}
		d.retain(&r)
	case overwrite < 0:
	case b.present == nil:
		d.save(live, left.item)
		d.antedate(b.key, r.birth.time)
	default:
		d.carry(b.key, unseen)
		d.antedate(b.key, r.birth.time)
	}
}

// joinLater carries into a replayed put's counter those that began where it would have gone on.
func (d *Draft) joinLater(then *Draft, b *backdated, ran int64) {
	if len(b.found) < 2 {
		return
	}
	var later []item
	for _, next := range b.found[1:] {
		d.replay(b.key, next.stored, func(after *Draft) {
			after.Apply(b.effects, ran)
			later = append(later, after.leftByPut(b.key))
		})
		d.release(next.name())
	}
	then.carry(b.key, later...)
}
