package paxos

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Promise is a voter's answer to a prepare.
type Promise struct {
	Verdict  Verdict
	Position state.Position
}

// Candidate is a voter that stands for its group.
type Candidate struct {
	Voter
	ID state.VoterID
}

// Outcome is how an election stands.
type Outcome uint8

// The outcomes.
const (
	Undecided Outcome = iota
	Won
	Lost
)

// Tally counts the answers so far. Live says who may yet answer, and decides only when to give up.
func (c *Candidate) Tally(config *state.Config, answer func(state.VoterID) (Promise, bool), live func(state.VoterID) bool) Outcome {
	if mutant.On("takeover ignores the next voters") {
		config = &state.Config{Voters: config.Voters}
	}
	vote := func(voter state.VoterID) bool {
		if voter == c.ID {
			return !c.Position.Less(c.Floor) || mutant.On("candidate below its floor counts itself")
		}
		p, answered := answer(voter)
		return answered && p.Verdict == Holds && !c.Position.Less(mutant.Zero("candidate may be behind", p.Position))
	}
	if config.Quorum(vote) {
		return Won
	}
	awaited := func(voter state.VoterID) bool {
		_, answered := answer(voter)
		return voter != c.ID && !answered && live(voter)
	}
	// A candidate below its floor may yet count, but only if an answer lowers that.
	hopeful := slices.ContainsFunc(config.AllVoters(), awaited) || mutant.On("candidate awaits its own answer")
	if hopeful && config.Quorum(func(voter state.VoterID) bool { return voter == c.ID || vote(voter) || awaited(voter) }) {
		return Undecided
	}
	gave := func(v Verdict) bool {
		return slices.ContainsFunc(config.AllVoters(), func(voter state.VoterID) bool {
			p, answered := answer(voter)
			return answered && p.Verdict == v
		})
	}
	// Voters with floors don't say who can win. The one that is ahead does, and may be the last to answer.
	if hopeful && gave(Unsure) && !gave(Mismatch) {
		return Undecided
	}
	return Lost
}
