package clustertime

import (
	"slices"

	"tagalong/internal/node/mutant"
)

// sample is what a poll has heard, the node's own reading included.
// An edge's clock has no vote, since neighbours tend to be wrong together. Nor is any one edge believed: it may have been stolen.
type sample struct {
	readings  []reading
	regionals int  // heard or not
	complete  bool // every neighbour has answered, or has had time to
}

func isSure(r reading) bool     { return r.sure }
func isRegional(r reading) bool { return r.regional }
func isEdge(r reading) bool     { return !r.regional }

func (s sample) only(keep func(reading) bool) sample {
	s.readings = slices.DeleteFunc(slices.Clone(s.readings), func(r reading) bool { return !keep(r) })
	return s
}

func (s sample) sorted(of func(reading) date) (dates []date) {
	for _, r := range s.readings {
		dates = append(dates, of(r))
	}
	slices.Sort(dates)
	return dates
}

func (s sample) times() []date { return s.sorted(func(r reading) date { return r.time }) }

func (s sample) clocks() []date {
	return s.only(isRegional).sorted(func(r reading) date { return r.clock })
}

// reachedByMost is the latest that more than half of some sorted dates have reached, or zero.
func reachedByMost(dates []date) date {
	if len(dates) == 0 {
		return 0
	}
	return dates[(len(dates)-1)/2]
}

// latest is the furthest time that a regional, or two edges, have reached; or zero.
func (s sample) latest() date {
	edges := s.only(isEdge).times()
	if len(edges) > 0 && !mutant.On("one edge shows how far the time has come") {
		edges = edges[:len(edges)-1]
	}
	return slices.Max(slices.Concat(s.only(isRegional).times(), edges, []date{0}))
}

func (s sample) hasMostClocks() bool { return 2*len(s.clocks()) > s.regionals }

// mostClocks is the nearest date to own that is a median of the regionals' clocks. Those that weren't heard count for own, so it takes most of all to move it.
func (s sample) mostClocks(own date) date {
	clocks := s.clocks()
	for len(clocks) < max(mutant.Zero("the clocks in hearing outvote the rest", s.regionals), 1) {
		clocks = append(clocks, own)
	}
	slices.Sort(clocks)
	if mutant.On("half of the clocks steer the time") {
		return clocks[(len(clocks)-1)/2]
	}
	return min(max(own, clocks[(len(clocks)-1)/2]), clocks[len(clocks)/2])
}
