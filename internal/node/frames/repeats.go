package frames

import "slices"

// repeats remembers which frames of a peer's latest runs have arrived.
type repeats []arrivals

// arrivals are a run's frames up to the highest, but for the gaps. Any number of doubled frames may overtake a large one.
type arrivals struct {
	run, highest uint64
	gaps         []gap // in order
}

// A gap is the frames between two that have arrived.
type gap struct{ after, before uint64 }

const (
	runsRemembered = 4
	gapsRemembered = 64
)

// repeated notes a frame's arrival. It also says yes of a frame too late to tell.
func (r *repeats) repeated(run, number uint64) bool {
	for i := range *r {
		if a := &(*r)[i]; a.run == run {
			return !a.note(number)
		}
	}
	*r = append((*r)[max(0, len(*r)+1-runsRemembered):], arrivals{run: run})
	return !(*r)[len(*r)-1].note(number)
}

func (a *arrivals) note(number uint64) (fresh bool) {
	if number > a.highest {
		a.leave(len(a.gaps), gap{a.highest, number})
		a.highest = number
	} else if i := slices.IndexFunc(a.gaps, func(g gap) bool { return g.after < number && number < g.before }); i >= 0 {
		filled := a.gaps[i]
		a.gaps = slices.Delete(a.gaps, i, i+1)
		a.leave(i, gap{number, filled.before})
		a.leave(i, gap{filled.after, number})
	} else {
		return false
	}
	a.gaps = slices.Delete(a.gaps, 0, max(0, len(a.gaps)-gapsRemembered))
	return true
}

func (a *arrivals) leave(at int, g gap) {
	if g.after+1 < g.before {
		a.gaps = slices.Insert(a.gaps, at, g)
	}
}

// skips reports whether a frame that is about to be noted has overtaken another of its run.
func (r repeats) skips(run, number uint64) bool {
	for i := range r {
		if r[i].run == run {
			return number > r[i].highest+1
		}
	}
	return false
}
