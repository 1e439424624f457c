package core

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A restarted seat that lacks the word of a node that is down may still vote, in doubt. Such votes count only in a quorum with a voter
// to spare: one disk at a time is bad, so that quorum holds a majority of good ones. Lest two have gone back together, the seat first
// waits for its node's hearing, and a copied folder never votes in doubt.
//
// A good disk can forget too, and many at once: an early promise to a bid isn't synced, and its only claim may be on the absent node.
// So rounds are cut into eras. A seat promises early only within the era that its disk holds, and leaves that era before it votes in doubt.

const eraRounds = 1 << 10

func era(b state.Ballot) uint64 { return b.Round / eraRounds }

type doubts struct {
	groups   map[state.Group]bool // whose seats have left the era of the last run
	eraBegun turn.Mark            // from which the disk holds every seat's era
}

// noteEra is called before the seat's promise rises.
func (r *Replica) noteEra(b state.Ballot) {
	if era(b) > era(r.Promised) && !mutant.On("early promise opens an era") {
		r.table.doubts.eraBegun = r.table.DirtyLazily()
	}
}

// tellEarly calls tell once others may hear of the seat's promise, which is usually before its sync.
func (r *Replica) tellEarly(tell func()) {
	r.table.Guard.PromiseEarly(r.dirty)
	r.table.Await(r.table.doubts.eraBegun, tell)
}

// joinEra stores a ballot that has deposed this seat from a later era. Were it only heard, an eviction would forget it,
// and the seat would climb to it one election at a time.
func (r *Replica) joinEra(b state.Ballot) {
	if era(b) > era(r.Promised) && !mutant.On("owner forgets a later era") {
		r.promise(b)
	}
}

func (r *Replica) doubted() bool { return r.table.doubts.groups[r.Group] }

// doubtful reports whether the seat's own vote, as a candidate or an owner, is one in doubt.
func (r *Replica) doubtful() bool { return r.doubted() && !r.vouched() }

// mayVote is true of a seat that is vouched for, or already votes in doubt.
func (r *Replica) mayVote() bool { return r.vouched() || r.doubted() && r.Sound() }

// doubt reports whether a seat that isn't vouched for may vote in doubt. The first time, that ends the present ballot, and calls go to the given node.
// A learner may too: it isn't counted, but a group can't replace its absent seat without one.
func (r *Replica) doubt(shown *state.Config, leader member.ID) bool {
	t, held := r.table, witnesses(&r.Header)
	if r.doubted() {
		return r.Sound()
	}
	useful := !r.Header.Config.Has(r.ID) || paxos.OneToSpare(r.Header.Config.Seats, t.Live) ||
		shown.Number > held.Number && paxos.OneToSpare(shown.Seats, t.Live) && !mutant.On("doubt is judged by an old config")
	if !useful || !slices.ContainsFunc(held.Voters(), t.silent) && !slices.ContainsFunc(shown.Voters(), t.silent) || !r.Sound() {
		return false
	}
	unheard := func(seat state.SeatID) bool { return t.Live(seat) && !t.Guard.Heard(seat.Node) }
	if t.Guard.Copied() || slices.ContainsFunc(held.Voters(), unheard) || slices.ContainsFunc(shown.Voters(), unheard) {
		return false
	}
	t.doubts.groups[r.Group] = true
	if !mutant.On("doubtful seat stays in its era") {
		r.promise(state.Ballot{Round: (era(r.Promised) + 1) * eraRounds, Owner: leader})
	}
	return true
}
