// Package paxos decides for one group: what a voter answers, who has won an election, and what a quorum holds.
//
// Each role is a small value with step functions. They read no clock, do no I/O, and allocate nothing in the usual case.
// Package core stores and sends what they decide. docs/internals/protocol.md numbers the invariants that they keep.
package paxos

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Verdict is a replica's answer to a prepare or an update.
type Verdict uint8

// The verdicts.
const (
	Holds     Verdict = iota // the replica is at the update's position or later; of a prepare: promised
	TookPiece                // and awaits the next
	Mismatch                 // the update doesn't start from what the replica holds; of a prepare: the voter is ahead
	Outranked                // the voter has promised a higher ballot
	Unknown                  // the node has no such voter, which is never a vote
	Unsure                   // of a prepare: the candidate is below the voter's floor
	Garbled                  // the pieces of a snapshot don't add up to its header's checksum
)

// Voter is what a replica has promised, and what it holds. Its caller stores it before anyone hears of a step.
type Voter struct {
	Promised state.Ballot
	Position state.Position
	Floor    state.Position // that it may have been counted as holding
}

// Prepare promises only to a candidate that holds at least the voter's own position, so a winner never has a state to fetch.
func (v *Voter) Prepare(ballot state.Ballot, candidate state.Position) Verdict {
	switch {
	case candidate.Less(mutant.Zero("candidate may be behind", v.Position)):
		return Mismatch
	case ballot.Less(v.Promised):
		return Outranked
	case candidate.Less(v.Floor) && !mutant.On("voter promises below its floor"):
		return Unsure
	}
	v.Promised = ballot
	return Holds
}

// Accept reports whether the voter may take an owner's update, unless it holds a later position already.
func (v *Voter) Accept(ballot state.Ballot) bool {
	if ballot.Less(v.Promised) {
		return mutant.On("accept below the promise")
	}
	if !mutant.On("accept raises no promise") {
		v.Promised = ballot
	}
	return true
}

// Inherit reports whether the voter may lead the next hop of a ballot, whose last owner stopped at a position.
func (v *Voter) Inherit(ballot state.Ballot, last state.Position) bool {
	if v.Position != last && !mutant.On("handoff to any position") || !v.Promised.Less(ballot) && !mutant.On("handoff below the promise") {
		return false
	}
	v.Promised = ballot
	return true
}
