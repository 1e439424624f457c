package check

import "slices"

// A cas that is answered `local` may also run at the owner, before or after, and that run then counts. So its result is no promise.
// But every run sees all that its client knew. Hence one that swapped at its site leaves no old value that its client knew of:
// it swaps, or finds that replaced. And one that its site refused can have swapped only a value that wasn't known to be replaced.

// siteRun is what a site did with a cas that was sent once, and answered `local`.
type siteRun uint8

const (
	unsureThere  siteRun = iota // or it is no such cas
	swappedThere                // and was neither kept nor lost with its disk
	refusedThere
)

func (w *causalWrite) siteRun() siteRun {
	if w.rival || len(w.attempts) > 1 || w.fate != done || w.doubtAt != never || wasKept(w.answer) {
		return unsureThere
	}
	switch o, err := w.outcome(w.answer.Result); {
	case err != nil:
		return unsureThere
	case o.refused:
		return refusedThere
	}
	return swappedThere
}

// replacing gives the writes of a past that the view's value must not precede.
func (v view) replacing(p past) []*causalWrite {
	writes := v.known(p, v.until)
	for _, w := range v.swapped[v.seen] {
		if w.past.own.position > 0 && p.holds(w.past.own) {
			writes = append(writes, w)
		}
	}
	return writes
}

// mayHaveSwapped reports whether any run of a cas can have seen its old value.
func (h *causalKey) mayHaveSwapped(w *causalWrite) bool {
	known := h.known(w.past, never-1)
	return w.old == h.initial && len(known) == 0 || slices.ContainsFunc(h.byValue[w.old], func(source *causalWrite) bool {
		return source.doubtAt != never || !slices.ContainsFunc(known, source.precedes)
	})
}
