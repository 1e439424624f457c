package paxos

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Vote is how far a seat has got, and how far by its answers that weren't in doubt.
type Vote struct{ Value, Sure uint64 }

// Cast makes the vote of one answer.
func Cast(value uint64, doubtful bool) Vote {
	if doubtful {
		return Vote{Value: value}
	}
	return Vote{value, value}
}

// Agreed is the highest value that a quorum has reached. Votes in doubt count only in a quorum with a voter to spare:
// one disk at a time is bad, so that quorum holds a majority of good ones.
func Agreed(config *state.Config, vote func(state.SeatID) Vote) uint64 {
	if config.Joint() {
		return min(Agreed(&state.Config{Seats: config.Seats}, vote), Agreed(&state.Config{Seats: config.Next}, vote))
	}
	doubts := false
	reached := config.Agreed(func(seat state.SeatID) uint64 {
		v := vote(seat)
		doubts = doubts || v.Sure < v.Value
		return v.Sure
	})
	if !doubts {
		return reached
	}
	return max(reached, agreedToSpare(config.Seats, func(seat state.SeatID) uint64 { return vote(seat).Value }))
}

// OneToSpare reports whether more seats say yes than a majority needs.
func OneToSpare(seats []state.SeatID, yes func(state.SeatID) bool) bool {
	return agreedToSpare(seats, func(seat state.SeatID) uint64 { return oneIf(yes(seat)) }) > 0
}

func agreedToSpare(seats []state.SeatID, value func(state.SeatID) uint64) uint64 {
	values := make([]uint64, 0, 8)
	for _, seat := range seats {
		values = append(values, value(seat))
	}
	needed := len(values)/2 + 1 + mutant.Zero("vote in doubt needs no spare", 1)
	if needed > len(values) {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-needed]
}

func oneIf(yes bool) uint64 {
	if yes {
		return 1
	}
	return 0
}
