package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
)

// A move whose next voters are mostly out is taken back by the old ones, if package paxos finds that safe.

// mustRevoke reports whether this voter, as an owner or a candidate, should take its joint config back.
func (r *Replica) mustRevoke() bool {
	config := &r.Header.Config
	return r.Header.Revocable && slices.Contains(config.Voters, r.ID) && !(&state.Config{Voters: config.Next()}).Quorum(r.table.Live) &&
		!mutant.On("a move is never taken back")
}

// electorate gives the voters whose promises this one needs.
func (r *Replica) electorate() *state.Config {
	if r.mustRevoke() {
		return paxos.Revokers(&r.Header)
	}
	return &r.Header.Config
}

// settleRevocation gives a winner's first header the config that its promises allow.
func (r *Replica) settleRevocation(header *state.Header) {
	if r.mustRevoke() {
		r.table.configure(header, header.Config.TakenBack())
	} else if header.Revocable && !mutant.On("a move stays revocable past any takeover") {
		header.Revocable = r.outcomeAmong(paxos.Revokers(&r.Header)) == paxos.Won
	}
}
