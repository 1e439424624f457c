package state

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// A site's run of a request is skipped if another run has committed first. Until its copy shows that other run, the site goes on as if
// its own had happened: its calls don't see the adds which that run removed. So its later deletes must not take those.
// See journal/bugs/causal/retried-take-loses-saved-adds.md.

// hiding says which calls of an echo's site don't see it. The zero value is none.
type hiding struct {
	until uint64 // the Version that the counted run made
	from  int64  // the end that the skipped run gave the counter, if it only did that
}

func (e *echo) hiddenFrom(seen function.Seen) bool {
	return seen.Version < e.hiding.until && seen.Now >= e.hiding.from && slices.Contains(e.seenBy, seen.Stream)
}

func (t *tally) hidesFrom(seen function.Seen) bool {
	return slices.ContainsFunc(t.echoes, func(e echo) bool { return e.hiddenFrom(seen) })
}

// noteHidden is told of a site's run of a request whose other run has made a Version.
func (d *Draft) noteHidden(effects []function.Effect, counted uint64) {
	for i := range effects {
		e, h := &effects[i], hiding{until: counted}
		if e.Seen.Stream == 0 || isAdd(e) && !isEnding(e) {
			continue
		}
		if isEnding(e) {
			h.from = e.At
		}
		if old := d.open(valueKeys + e.Key); len(old.tally) > 0 {
			t, next := decodeTally(old.tally), old.item
			t.hide(e.Seen, h, d.Header.Requests.Age)
			next.tally = wire.Encode(t)
			d.save(old, next)
		}
	}
}

// hide marks the adds that a skipped delete would have taken.
func (t *tally) hide(seen function.Seen, h hiding, age int64) {
	for _, e := range t.except(t.extractSeen(seen), func(e *echo) bool { return e.taken }) {
		e.seenBy, e.hiding, e.age = []uint64{seen.Stream}, h, age
		t.echoes = append(t.echoes, e)
		if s := t.shareOf(e.stream); s != nil {
			s.age = age // so that it isn't settled meanwhile
		}
	}
	t.joinEchoes()
}

// except gives the parts of some echoes that lie outside chosen ones of the tally's. Only a run can be split.
func (t *tally) except(echoes []echo, chosen func(*echo) bool) (parts []echo) {
	var gaps []echo
	for i := range t.echoes {
		if chosen(&t.echoes[i]) {
			gaps = append(gaps, t.echoes[i])
		}
	}
	slices.SortFunc(gaps, byPlace)
	for _, e := range echoes {
		for _, gap := range gaps {
			switch {
			case gap.stream != e.stream || gap.last < e.first || e.last < gap.first || e.last < e.first:
			case gap.first <= e.first && e.last <= gap.last:
				e.first = e.last + 1
			case gap.run && e.run:
				if e.first < gap.first {
					parts = append(parts, runOf(e.stream, e.start(), gap.start()))
				}
				e = runOf(e.stream, point{gap.last, gap.end}, point{e.last, e.end})
			}
		}
		if e.first <= e.last {
			parts = append(parts, e)
		}
	}
	return parts
}

// retract takes out of a tally the adds that the write being applied has made so far. They have the Version of those that it may yet
// make, so no run could end between them.
func (d *Draft) retract(t *tally, key uint64) {
	for _, c := range slices.Backward(d.counted) {
		if c.key == key && c.overwrites {
			return
		}
		if s := t.shareOf(c.stream); c.key == key && s != nil {
			s.last, s.total = s.last-c.gap, s.total.minus(c.n)
		}
	}
}
