package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A read that enters at a voter would go to the owner, which would ask that very voter whether it has promised another.
// So the entry sends the answer along with the read, on the conditions on which it would give it.

// ReadAck gives the word of this node's voter, if it is in memory and follows an owner.
func (t *Table) ReadAck(group state.Group) state.ReadAck {
	r := t.Resident(group)
	// Asking to be vouched for is left to the first update, by when the other nodes are in reach.
	if r == nil || !r.follows && !mutant.On("old disk assents") {
		return state.ReadAck{}
	}
	ballot, config := r.Header.Position.Ballot, &r.Header.Config
	if r.Promised != ballot || config.Joint() || !config.Has(r.ID) || !t.Guard.VouchedBy(ballot.Owner) ||
		!mutant.On("old disk assents") && !r.vouched() {
		return state.ReadAck{}
	}
	return state.ReadAck{Config: config.Number, Ballot: ballot, Voter: r.ID}
}

// ConfirmedBy reports whether the owner and a read ack are a quorum, so that its read need only wait for a commit.
func (r *Replica) ConfirmedBy(a *state.ReadAck) bool {
	config := &r.Header.Config
	mine := r.lead != nil && a.Ballot == r.lead.ballot || mutant.On("assent to another owner counts")
	return mine && a.Config == config.Number && !config.Joint() && r.vouched() &&
		config.Quorum(func(voter state.VoterID) bool { return voter == r.ID || voter == a.Voter })
}
