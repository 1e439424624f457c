package core

import (
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
)

// Package paxos decides, on values that the replica makes for it here.

// voter leaves out the floor, which only elections need.
func (r *Replica) voter() paxos.Voter {
	return paxos.Voter{Promised: r.Promised, Position: r.Header.Position}
}

func (r *Replica) elector() paxos.Voter {
	v := r.voter()
	for _, f := range r.table.floors.of[r.Group] {
		if r.table.binds(f, v.Floor) {
			v.Floor = f.Position
		}
	}
	return v
}

// outcome tallies the voter's campaign.
func (r *Replica) outcome() paxos.Outcome { return r.outcomeAmong(r.electorate()) }

func (r *Replica) outcomeAmong(electorate *state.Config) paxos.Outcome {
	c, all := paxos.Candidate{Voter: r.elector(), ID: r.ID}, r.allPromised()
	outcome := c.Tally(electorate, func(voter state.VoterID) (paxos.Promise, bool) {
		if a, answered := r.campaign.answer(voter); answered && (all || !a.Wary || a.Verdict != holds) {
			return paxos.Promise{Verdict: a.Verdict, Position: a.Position}, true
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
	return config.Agreed(func(voter state.VoterID) uint64 {
		switch {
		case !r.counts(voter):
			return 0
		case voter == r.ID:
			return r.lead.synced.Position.Seq
		}
		return r.lead.link(voter).Match
	})
}
