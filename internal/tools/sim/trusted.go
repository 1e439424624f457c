package sim

import (
	"math/rand/v2"
	"slices"
)

// TrustedDisksFrom is the first of the seeds in which the operator vouches for every disk, and keeps that word.
const TrustedDisksFrom = 2 * TwoDisksFrom

// withTrustedDisks has the power cut wherever a disk would have gone back, and makes each crash a machine's.
func (p Plan) withTrustedDisks(*rand.Rand) Plan {
	p.TrustsDisks, p.KeepsMemory = true, false
	p.Faults = append(slices.DeleteFunc(p.Faults, func(name string) bool { return name == "old disk" || name == "damage" }), "power cut", "restart", "crash")
	return p
}
