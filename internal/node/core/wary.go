package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A restarted voter may lack only the word of a node that is out, and that a move has dropped. That node could have turned the move back,
// but only by committing on most of the new voters, of which one is a good disk. So the voter may still vote, warily: such votes count
// only once every voter has promised the ballot, and again once every voter holds its first write. No other branch can go on from there.

// mayBeWary reports whether a voter that isn't vouched for may vote warily among a header's witnesses.
func (r *Replica) mayBeWary(shown *state.Config, born uint64) bool {
	t := r.table
	voters, _ := splitFormer(shown.Voters)
	lacking := slices.ContainsFunc(shown.Voters, t.silent) || slices.ContainsFunc(witnesses(&r.Header).AllVoters(), t.silent)
	return lacking && !shown.Joint() && shown.Number >= r.Header.Config.Number && slices.Contains(voters, r.ID) && r.Sound() &&
		r.vouchedFor(&state.Config{Number: shown.Number, Voters: voters}, born) && !mutant.On("dropped voter is awaited by all")
}

// mayVote reports whether the voter may stand or lead under the header that it holds, if only warily.
func (r *Replica) mayVote() bool {
	return r.vouched() || r.mayBeWary(witnesses(&r.Header), r.Header.Born)
}

// outbid is for a voter that may not even tell a candidate that it is behind. Unless it knows of another owner it stands itself, warily if need be.
// That candidate would otherwise stand for ever, and keep the promises that a wary election needs.
func (r *Replica) outbid(ballot state.Ballot) {
	if owner := r.Leader().Owner; !r.Owns() && (owner == r.table.Self || owner == ballot.Owner) && r.mayVote() && !mutant.On("a stale candidate is met with silence") {
		r.Hear(ballot)
		r.Campaign(Asked)
	}
}

// allPromised reports whether every other voter has promised the voter's campaign.
func (r *Replica) allPromised() bool {
	return !slices.ContainsFunc(r.Header.Config.AllVoters(), func(voter state.VoterID) bool {
		a, answered := r.campaign.answer(voter)
		return voter != r.ID && (!answered || a.Verdict != holds)
	}) || mutant.On("wary promise counts in any quorum")
}

// counts reports whether the owner may count a voter's answers, or its own.
func (r *Replica) counts(voter state.VoterID) bool {
	l := r.lead
	if sure := voter == r.ID && r.vouched() || voter != r.ID && !l.link(voter).wary; sure {
		return true
	}
	return !slices.ContainsFunc(r.Header.Config.AllVoters(), func(voter state.VoterID) bool {
		return voter != r.ID && l.link(voter).Match < l.configSeq
	}) || mutant.On("wary answer counts in any quorum")
}
