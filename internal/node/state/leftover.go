package state

import (
	"cmp"

	"tagalong/guest/entry"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
)

// Obstacle says why a stream's next write may not be merged as its site ran it, or is empty.
func (d *Draft) Obstacle(s *Stream, w *Write, now int64) string {
	requests := &d.Header.Requests
	_, taken := d.Recorded(w.ID)
	_, fenced := requests.findFence(d, Earlier{w.ID, 1}, w.Record.Player)
	switch {
	case d.Repeats(w):
		return ""
	case taken && w.Run.Local:
		return "another call has used its request ID"
	case fenced:
		return "its client was told that it had not run"
	case w.Record.Age < s.Forgotten && requests.expired(w.ID):
		return "the group has had to forget requests which that site had not seen"
	case w.Run.Base < s.Doubted && !w.Run.Blind && len(w.Effects) > 0:
		return "it may rest on a write whose run there doesn't count"
	}
	trial := NewDraft(d.Header, d)
	for i, e := range w.Effects {
		if onValue(e) && isStamped(d, e.Key) {
			return "a write under this release has since stamped a key that it changes"
		}
		if onValue(e) && !w.fits(&e, trial.open(valueKeys+e.Key).item, now) {
			return "a counter that it changes may have changed since"
		}
		trial.Apply(w.Effects[i:i+1], now)
	}
	return ""
}

// isStamped is true of a local key that has been written since the upgrade. Any stamp beats a write that has none.
func isStamped(keys Keys, key string) bool {
	own, floored := stampOfKey(keys, key)
	return own != (stamp{}) && !floored
}

// fits reports whether an effect does to a value what it did at its site, and takes no add that the site may not have seen.
func (w *Write) fits(e *function.Effect, old item, now int64) bool {
	if old.Ended(now) && len(old.tally) > 0 { // see endCounter
		return false
	}
	if old.Ended(now) {
		old = item{}
	}
	if isAdd(e) {
		_, err := old.shown().Add(e.N, e.At)
		return err == nil && (old.Bytes == nil || old.Expires == e.At)
	}
	_, noNumber := entryOf(e).Count()
	prolongs := e.Op == function.Put && noNumber == nil && w.Run.Local && !w.Run.Endless // a counter, perhaps, that has expired since
	return old.Kind != entry.Counter && !prolongs
}

// MergeNext applies a stream's next write, or skips it as a repeat.
func (d *Draft) MergeNext(s *Stream, w *Write, now int64) {
	d.Stop(w.Run.Stops, w.Record.Player, now)
	s.Position = w.Position
	if _, first := d.recordOf(w); first == nil || mutant.On("merge counts a repeat twice") {
		d.merging = s.ID
		d.Merge(w, now)
		d.merging = 0
	} else if alike := w.Run.Blind && first.FunctionVersion == w.Record.FunctionVersion; !alike {
		s.Doubted = w.Position
	}
}

// Merge applies a write that is no repeat, and records its request.
func (d *Draft) Merge(w *Write, now int64) {
	id, _ := d.recordOf(w)
	d.ApplyAsOf(w.Effects, cmp.Or(w.Run.Now, now), now)
	d.Header.Version++
	record := w.Record
	record.Version = d.Header.Version
	if d.Record(id, record); id != w.ID {
		d.unkeepApplied(w.ID, &record)
	}
	if h := &d.Header; w.Record.FunctionVersion > h.FunctionVersion {
		h.FunctionVersion, h.Unmigrated = w.Record.FunctionVersion, 0
	}
	d.endStep(Cause{w.Run.Method, w.Run.Caller}, w.Record.FunctionVersion, w.Effects)
}

// Repeats reports whether a write's request has been applied.
func (d *Draft) Repeats(w *Write) bool {
	_, first := d.recordOf(w)
	return first != nil
}

// recordOf gives the key of a write's record, and the record if the write is a repeat. Two sites couldn't know that they had taken
// different calls under one ID. Both were acknowledged, so the later is recorded beside the earlier.
func (d *Draft) recordOf(w *Write) (RequestID, *Record) {
	id := w.ID
	record, _ := d.Recorded(id)
	if record != nil && !record.isOf(w.Record.Digest, w.Record.Player) {
		id = id.beside(w.Record.Digest, w.Record.Player)
		record, _ = d.Recorded(id)
	}
	return id, record
}

// KeepPastEnd keeps the writes that lie beyond the end of a sealed stream, and tells note of each.
// It gives the position up to which the stream's holders may drop theirs.
func (d *Draft) KeepPastEnd(stream, nonce uint64, writes []Write, now int64, note func(*Write, *Failure)) (through uint64) {
	var end ending
	if !load(d, endKey(stream), &end) {
		return Whole
	}
	cause := cmp.Or(end.Cause, "its site's disk was retired before the write came, and sessions have gone on without it")
	through = max(end.At, end.Kept)
	for _, w := range writes {
		if w.Position == through+1 {
			note(&w, d.Keep(stream, nonce, &w, cause, now))
			through++
			end.Kept = through
		}
	}
	d.setEnding(&end)
	return through
}
