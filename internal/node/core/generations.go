package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// The directory begins a generation only once the one before has been deleted, or is lost (heir.go). So any word of it is as good as that release,
// which the node may have missed. No voter ever serves in two generations.

func (s *Voter) generation() state.Generation { return state.GenerationOf(s.MintedUnder) }

// firstRound belongs to the first of the birth voters.
func (s *Voter) firstRound() uint64 { return s.generation().Floor() + 1 }

// getSince is Get for one who has heard of a generation. It deletes a voter of an earlier one.
func (t *Table) getSince(group state.Group, generation state.Generation) *Replica {
	r := t.Get(group)
	if r == nil || r.generation() >= generation || group.System() || mutant.On("a voter outlasts its generation") {
		return r
	}
	r.drop(r.generation().LastConfig())
	return nil
}

// birthVoter is the ID that this disk would have among a generation's first voters.
func (t *Table) birthVoter(generation state.Generation) state.VoterID {
	return state.VoterID{Node: t.Self, Incarnation: t.Guard.Incarnation(), Serial: generation.BirthSerial()}
}
