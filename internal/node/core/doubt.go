package core

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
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
		r.table.doubts.eraBegun = r.table.DirtyAtLeisure()
	}
}

// tellEarly calls tell once others may hear of the seat's promise, which is usually before its sync.
func (r *Replica) tellEarly(tell func()) {
	r.table.PromiseEarly(r.dirty)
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
	live := func(seat state.SeatID) uint64 { return oneIf(t.Live(seat)) }
	useful := !r.Header.Config.Has(r.ID) || agreedToSpare(&r.Header.Config, live) > 0
	if !useful || !slices.ContainsFunc(held.Voters(), t.silent) && !slices.ContainsFunc(shown.Voters(), t.silent) || !r.Sound() {
		return false
	}
	unheard := func(seat state.SeatID) bool { return t.Live(seat) && !t.Heard(seat.Node) }
	if t.Copied() || slices.ContainsFunc(held.Voters(), unheard) || slices.ContainsFunc(shown.Voters(), unheard) {
		return false
	}
	t.doubts.groups[r.Group] = true
	if !mutant.On("doubtful seat stays in its era") {
		r.promise(state.Ballot{Round: (era(r.Promised) + 1) * eraRounds, Owner: leader})
	}
	return true
}

// agreed is the highest value that a quorum has reached. A vote gives a seat's value, and that of its votes that weren't in doubt.
func agreed(config *state.Config, vote func(state.SeatID) (value, sure uint64)) uint64 {
	if config.Joint() {
		return min(agreed(&state.Config{Seats: config.Seats}, vote), agreed(&state.Config{Seats: config.Next}, vote))
	}
	doubts := false
	reached := config.Agreed(func(seat state.SeatID) uint64 {
		value, sure := vote(seat)
		doubts = doubts || sure < value
		return sure
	})
	if !doubts {
		return reached
	}
	return max(reached, agreedToSpare(config, func(seat state.SeatID) uint64 {
		value, _ := vote(seat)
		return value
	}))
}

// agreedToSpare is the highest value that one seat more than a majority of the config's Seats has reached.
func agreedToSpare(config *state.Config, value func(state.SeatID) uint64) uint64 {
	values := make([]uint64, 0, 8)
	for _, seat := range config.Seats {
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

// ownVote is the vote of the seat that counts.
func (r *Replica) ownVote(value uint64) (_, sure uint64) {
	if r.doubtful() && !mutant.On("doubtful seat is sure of itself") {
		return value, 0
	}
	return value, value
}

// elected reports whether the seats that have promised are a quorum.
func (r *Replica) elected(config *state.Config, promised func(state.SeatID) bool) bool {
	return agreed(config, func(seat state.SeatID) (value, sure uint64) {
		if value = oneIf(promised(seat)); seat == r.ID {
			return r.ownVote(value)
		}
		a, answered := r.campaign.answer(seat)
		return value, oneIf(value > 0 && answered && !a.Doubtful)
	}) > 0
}

// held is the highest Seq of the owner's ballot that a quorum holds.
func (r *Replica) held(config *state.Config) uint64 {
	return agreed(config, func(seat state.SeatID) (value, sure uint64) {
		if seat == r.ID {
			return r.ownVote(r.lead.synced.Stamp.Seq)
		}
		k := r.lead.link(seat)
		return k.match, k.sure().match
	})
}

// doubtful reports whether the link's last answer was in doubt. The next may not be.
func (k *link) doubtful() bool { return k.beforeDoubt != nil }

type progress struct{ match, answered uint64 }

// sure is what the link's answers show, leaving out those in doubt.
func (k *link) sure() progress {
	if k.doubtful() {
		return *k.beforeDoubt
	}
	return progress{k.match, k.answered}
}

// noteDoubt comes before an answer is counted, and reports whether that ends a doubt, by repeating all that was said in it.
func (k *link) noteDoubt(a *ack) (ended bool) {
	if a.Doubtful && !k.doubtful() {
		k.beforeDoubt = new(k.sure())
	}
	holdsAll := k.match == 0 || a.Stamp.Ballot == a.Ballot && a.Stamp.Seq >= k.match
	if ended = k.doubtful() && !a.Doubtful && a.Ask >= k.answered && holdsAll; ended {
		k.beforeDoubt = nil
	}
	return ended
}
