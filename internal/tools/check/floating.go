package check

import (
	"math"
	"slices"

	"tagalong/internal/tools/history"
)

// idle reports whether the step changes nothing.
func (s *step) idle() bool { return s.verb == get || s.shown.refused }

// frontier is how far an order has come. It follows from the set of steps taken, whatever their order.
type frontier struct {
	next  int     // in ranked
	begun int     // in floating
	open  []*step // the floating steps that real time lets come next, by call
}

// past gives the frontier after a run, or the first one if the run is empty.
func (h *keyHistory) past(f frontier, r run) frontier {
	switch at := slices.IndexFunc(f.open, r.is); {
	case r.first >= 0:
		f.next += len(r.steps)
	case at == 0:
		f.open = f.open[1:]
	case at > 0:
		f.open = slices.Concat(f.open[:at], f.open[at+1:])
	}
	firstReturn := history.Time(math.MaxInt64)
	if f.next < len(h.ranked) {
		firstReturn = h.ranked[f.next].ret
	}
	for _, s := range f.open {
		firstReturn = min(firstReturn, s.ret)
	}
	// Earlier frontiers share the array.
	for f.open = slices.Clip(f.open); f.begun < len(h.floating) && h.floating[f.begun].call <= firstReturn; f.begun++ {
		f.open = append(f.open, &h.floating[f.begun])
		firstReturn = min(firstReturn, h.floating[f.begun].ret)
	}
	return f
}

// due gives a step that may come next, changes nothing, and fits every world as it stands, if there is one.
//
// Any order that has it later stays valid with it moved here, so nothing else need be tried.
// Otherwise Porcupine, on its way back from a dead end, would try all 2^k subsets of k such steps that overlap.
func (f frontier) due(worlds []world) *step {
	for _, s := range f.open {
		misfit := func(w world) bool {
			_, fits := s.apply(w.value)
			return !fits
		}
		if s.idle() && !slices.ContainsFunc(worlds, misfit) {
			return s
		}
	}
	return nil
}
