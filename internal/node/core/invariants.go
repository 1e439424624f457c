package core

import (
	"fmt"

	"tagalong/internal/node/mutant"
)

// invariant has the number that docs/internals/protocol.md gives it.
type invariant int

const (
	oneWriter         invariant = 1
	promiseCovers     invariant = 2
	oneStateAPosition invariant = 3
	winnerIsAhead     invariant = 4
	durableCommit     invariant = 5
	oneChange         invariant = 6
	soundKeys         invariant = 8
)

// assert stops the node rather than let it act on an impossible state. No message, however wrong, may be able to fail one.
// Under a mutant it does nothing, so that the simulator has to show the harm.
func (r *Replica) assert(rule invariant, holds bool) {
	if !holds && !mutant.Any() {
		r.violate(rule)
	}
}

func (r *Replica) violate(rule invariant) {
	panic(fmt.Sprintf("invariant %d is broken in %q: promised %v, holds %v", rule, r.Group, r.Promised, r.Header))
}
