package liveness

import (
	"slices"

	"tagalong/internal/node/mutant"
)

// census is what a poll has heard, the node's own reading included.
// An edge's clock has no vote, since neighbours tend to be wrong together. Nor is any one edge believed: it may have been stolen.
type census struct {
	readings  []reading
	regionals int  // heard or not
	complete  bool // every neighbour has answered, or has had time to
}

func isSure(r reading) bool     { return r.sure }
func isRegional(r reading) bool { return r.regional }
func isEdge(r reading) bool     { return !r.regional }

func (c census) only(keep func(reading) bool) census {
	c.readings = slices.DeleteFunc(slices.Clone(c.readings), func(r reading) bool { return !keep(r) })
	return c
}

func (c census) sorted(of func(reading) date) (dates []date) {
	for _, r := range c.readings {
		dates = append(dates, of(r))
	}
	slices.Sort(dates)
	return dates
}

func (c census) times() []date { return c.sorted(func(r reading) date { return r.time }) }

func (c census) clocks() []date {
	return c.only(isRegional).sorted(func(r reading) date { return r.clock })
}

// reachedByMost is the latest that more than half of some sorted dates have reached, or zero.
func reachedByMost(dates []date) date {
	if len(dates) == 0 {
		return 0
	}
	return dates[(len(dates)-1)/2]
}

// latest is the furthest time that a regional, or two edges, have reached; or zero.
func (c census) latest() date {
	edges := c.only(isEdge).times()
	if len(edges) > 0 && !mutant.On("one edge shows how far the time has come") {
		edges = edges[:len(edges)-1]
	}
	return slices.Max(slices.Concat(c.only(isRegional).times(), edges, []date{0}))
}

func (c census) hasMostClocks() bool { return 2*len(c.clocks()) > c.regionals }

// mostClocks is the nearest date to own that is a median of the regionals' clocks. Those that weren't heard count for own, so it takes most of all to move it.
func (c census) mostClocks(own date) date {
	clocks := c.clocks()
	for len(clocks) < max(mutant.Zero("the clocks in hearing outvote the rest", c.regionals), 1) {
		clocks = append(clocks, own)
	}
	slices.Sort(clocks)
	if mutant.On("half of the clocks steer the time") {
		return clocks[(len(clocks)-1)/2]
	}
	return min(max(own, clocks[(len(clocks)-1)/2]), clocks[len(clocks)/2])
}
