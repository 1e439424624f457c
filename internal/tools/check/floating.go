package check

import (
	"math"
	"slices"

	"tagalong/internal/tools/history"
)

// idle reports whether the step changes nothing.
func (s *step) idle() bool { return s.verb == get || s.shown.refused }

// frontier is how far an order has come.
type frontier struct {
	next  int     // in ranked
	begun int     // in floating: those before it are done or open
	open  []*step // floating steps that real time lets come next
}

// past gives the frontier after a run.
func (f frontier) past(r run) frontier {
	if r.first >= 0 {
		f.next += len(r.steps)
	} else {
		f.open = slices.DeleteFunc(slices.Clone(f.open), r.is)
	}
	return f
}

// due gives a floating step that may come next, changes nothing, and fits every world as it stands.
// If there is none, it leaves all that may come next open.
//
// Any order that has such a step later stays valid with it moved here, so nothing else need be tried.
// Otherwise Porcupine, on its way back from a dead end, would try all 2^k subsets of k such steps that overlap.
func (h *keyHistory) due(f *frontier, worlds []world) *step {
	firstReturn := history.Time(math.MaxInt64)
	if f.next < len(h.ranked) {
		firstReturn = h.ranked[f.next].ret
	}
	f.open = slices.Clip(f.open) // earlier frontiers share the array
	for i := 0; ; i++ {
		if i == len(f.open) {
			if f.begun == len(h.floating) || h.floating[f.begun].call > firstReturn {
				return nil
			}
			f.open = append(f.open, &h.floating[f.begun])
			f.begun++
		}
		s := f.open[i]
		misfit := func(w world) bool {
			_, fits := s.apply(w.value)
			return !fits
		}
		if s.idle() && !slices.ContainsFunc(worlds, misfit) {
			return s
		}
		firstReturn = min(firstReturn, s.ret)
	}
}
