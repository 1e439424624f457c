package sim

import (
	"math/rand/v2"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// BackstopsFrom is added to a seed of any kind, to play it in a city whose groups have five edges and a backstop.
const BackstopsFrom = 32 * TwoDisksFrom

func (p Plan) withBackstops(rng *rand.Rand) Plan {
	domainSize := 1 + rng.IntN(2)
	if p.twoBadDisks || p.recovers {
		domainSize = 1
	} else {
		p.Faults = append(p.Faults, "reseat")
	}
	delays := city.Far
	delays.PerKm /= 8
	p.City, p.backstops = SmallCity(delays, 1, max(Pick(rng, 3, 3, 4), p.leastRegionals), 6+rng.IntN(2), domainSize), true
	return p
}

// drawBackstopped gives five edges and then a regional.
func (w *World) drawBackstopped() []*Machine {
	edges := slices.Clone(w.AllOf(member.Edge))
	w.Rand.Shuffle(len(edges), func(i, j int) { edges[i], edges[j] = edges[j], edges[i] })
	return append(edges[:5], Pick(w.Rand, w.AllOf(member.Regional)...))
}
