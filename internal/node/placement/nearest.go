package placement

import (
	"cmp"
	"slices"
)

// Nearest gives the median distance and round trip to the few timed peers that are nearest by their positions, or zeros if too few are timed.
// A wrong position shows as a pair that doesn't fit, and only at the node that has it.
func (p *Planner) Nearest() (km, ms float64) {
	const fewest, most = 3, 5
	a := p.atlas()
	if a.self == nil {
		return 0, 0
	}
	type peer struct{ km, ms float64 }
	var timed []peer
	for _, n := range a.nodes {
		if n.gauge != nil && n.gauge.count >= trustedAfter {
			timed = append(timed, peer{a.self.at.km(n.at), n.gauge.least})
		}
	}
	if len(timed) < fewest {
		return 0, 0
	}
	slices.SortStableFunc(timed, func(x, y peer) int { return cmp.Compare(x.km, y.km) })
	timed = timed[:min(len(timed), most)]
	km = timed[(len(timed)-1)/2].km
	slices.SortFunc(timed, func(x, y peer) int { return cmp.Compare(x.ms, y.ms) })
	return km, timed[(len(timed)-1)/2].ms
}
