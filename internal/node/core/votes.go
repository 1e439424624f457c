package core

import (
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
)

// Package paxos decides, on values that the replica makes for it here.

// voter leaves out the floor, which only elections need.
func (r *Replica) voter() paxos.Voter {
	return paxos.Voter{Promised: r.Promised, Stamp: r.Header.Stamp}
}

func (r *Replica) elector() paxos.Voter {
	v := r.voter()
	for _, f := range r.table.floors.of[r.Group] {
		if r.table.binds(f, v.Floor) {
			v.Floor = f.Stamp
		}
	}
	return v
}

// outcome tallies the seat's campaign.
func (r *Replica) outcome() paxos.Outcome {
	c, all := paxos.Candidate{Voter: r.elector(), Seat: r.ID}, r.allPromised()
	outcome := c.Tally(&r.Header.Config, func(seat state.SeatID) (paxos.Promise, bool) {
		if a, answered := r.campaign.answer(seat); answered && (all || !a.Wary || a.Verdict != holds) {
			return paxos.Promise{Verdict: a.Verdict, Stamp: a.Stamp}, true
		}
		return paxos.Promise{}, false
	}, r.table.Live)
	if outcome == paxos.Won && !all && !r.vouched() {
		return paxos.Undecided
	}
	return outcome
}

// held is the highest Seq of the owner's ballot that a quorum holds.
func (r *Replica) held(config *state.Config) uint64 {
	return config.Agreed(func(seat state.SeatID) uint64 {
		switch {
		case !r.counts(seat):
			return 0
		case seat == r.ID:
			return r.lead.synced.Stamp.Seq
		}
		return r.lead.link(seat).Match
	})
}
