package paxos

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// The old voters may take a joint config back without the next ones, so long as nobody has written the config that ends it.
// Until then every quorum includes most old voters. A joint state is revocable if no earlier ballot has written that end, or ever can.
//
// Only an owner among the next voters writes the end, and only once most old voters hold a state of its own ballot.

// Revokers gives those whose promises show that a revocable state is still so. Most old voters show that no later ballot has committed.
// The state's own owner must promise too, if it could have written the end.
func Revokers(h *state.Header) *state.Config {
	revokers := &state.Config{Voters: h.Config.Voters}
	i := slices.IndexFunc(h.Config.Next(), func(voter state.VoterID) bool { return voter.Node == h.Position.Ballot.Owner })
	if i >= 0 && !mutant.On("a move is taken back without its owner") {
		revokers.Coming = &state.Config{Voters: h.Config.Next()[i : i+1]}
	}
	return revokers
}
