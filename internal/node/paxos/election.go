package paxos

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Promise is a voter's answer to a prepare.
type Promise struct {
	Verdict Verdict
	Stamp   state.Stamp
}

// Candidate is a seat that stands for its group.
type Candidate struct {
	Voter
	Seat state.SeatID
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
func (c *Candidate) Tally(config *state.Config, answer func(state.SeatID) (Promise, bool), live func(state.SeatID) bool) Outcome {
	if mutant.On("takeover ignores the next seats") {
		config = &state.Config{Seats: config.Seats}
	}
	vote := func(seat state.SeatID) bool {
		if seat == c.Seat {
			return !c.Stamp.Less(c.Floor) || mutant.On("candidate below its floor counts itself")
		}
		p, answered := answer(seat)
		return answered && p.Verdict == Holds && !c.Stamp.Less(mutant.Zero("candidate may be behind", p.Stamp))
	}
	if config.Quorum(vote) {
		return Won
	}
	awaited := func(seat state.SeatID) bool {
		_, answered := answer(seat)
		return seat != c.Seat && !answered && live(seat)
	}
	// A candidate below its floor may yet count, but only if an answer lowers that.
	hopeful := slices.ContainsFunc(config.Voters(), awaited) || mutant.On("candidate awaits its own answer")
	if hopeful && config.Quorum(func(seat state.SeatID) bool { return seat == c.Seat || vote(seat) || awaited(seat) }) {
		return Undecided
	}
	gave := func(v Verdict) bool {
		return slices.ContainsFunc(config.Voters(), func(seat state.SeatID) bool {
			p, answered := answer(seat)
			return answered && p.Verdict == v
		})
	}
	// Voters with floors don't say who can win. The one that is ahead does, and may be the last to answer.
	if hopeful && gave(Unsure) && !gave(Mismatch) {
		return Undecided
	}
	return Lost
}
