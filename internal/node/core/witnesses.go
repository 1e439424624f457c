package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
)

// Only the owner that counts a vote is its witness, and an old disk knows only the config that it holds and the one that it is shown.
// So one of those two must name every owner whose count still matters. Three rules see to that: a learner never wins (win), a new seat
// gets a joint config only when the old seats can't lose it (anchor), and a dropped voter is asked until the change is settled.

// witnesses gives a header's config, with any voters that it has lately dropped among the seats.
func witnesses(h *state.Header) *state.Config {
	if len(h.Former) == 0 || mutant.On("dropped voter isn't asked") {
		return &h.Config
	}
	all := &state.Config{Number: h.Config.Number, Seats: slices.Clone(h.Config.Seats), Next: h.Config.Next}
	for _, node := range h.Former {
		all.Seats = append(all.Seats, state.SeatID{Node: node, Incarnation: rollback.AnyDisk})
	}
	return all
}

// vouched reports whether the seat may vote under the header that it holds.
func (r *Replica) vouched() bool {
	return r.table.vouchedBy(witnesses(&r.Header)) && r.Sound() && r.surveyed(&r.Header.Config)
}

// vouchedBy reports whether all who could have seen this disk vote among these seats have vouched for it.
func (t *Table) vouchedBy(config *state.Config) bool {
	if mutant.On("vote without the other voters' word") {
		return true
	}
	all, weakest := true, rollback.WasAway
	for _, seat := range config.Voters() {
		if !t.Guard.Meet(seat.Node, seat.Incarnation) {
			all, weakest = false, min(weakest, t.Guard.Excuse(seat.Node))
		}
	}
	attests := func(seat state.SeatID) bool { return t.Guard.Attests(seat, weakest) }
	attested := func(seats []state.SeatID) bool {
		return len(seats) == 0 || slices.ContainsFunc(seats, attests) || mutant.On("farewell needs nobody's word")
	}
	return all || weakest != rollback.NoExcuse && attested(config.Seats) && attested(config.Next)
}

// silent reports whether a seat's word is lacking, and won't come soon.
func (t *Table) silent(seat state.SeatID) bool {
	return !t.Health.Up(seat.Node) && !t.Guard.Meet(seat.Node, seat.Incarnation)
}

// mayAccept reports whether the seat may vote on an owner's update, and whether it may be sure.
func (r *Replica) mayAccept(u *update) (may, sure bool) {
	if !r.mayJoin(u.Header.Config.Number) {
		return false, false
	}
	sure = r.vouchedUnder(&u.Header)
	return sure || r.doubt(witnesses(&u.Header), u.Ballot.Owner), sure
}

func (r *Replica) vouchedUnder(h *state.Header) bool {
	own := &r.Header
	// A settled config holds all that earlier voters could testify to, and one of them may be gone for good.
	if h.Settled() && h.Config.Number >= own.Config.Number && !mutant.On("former voter's word is awaited") {
		return r.table.vouchedBy(&h.Config) && r.Sound() && r.surveyed(&h.Config)
	}
	return r.vouched() && r.table.vouchedBy(witnesses(h)) && r.surveyed(&h.Config)
}

// standAside is for a seat that is damaged, or can't vote for lack of an absent node's word. Calls would keep coming to it, though the others may be a quorum.
func (r *Replica) standAside() {
	t, config := r.table, &r.Header.Config
	able := func(seat state.SeatID) bool { return seat != r.ID && t.Live(seat) }
	awaited := func(seat state.SeatID) bool { return t.silent(seat) || t.Guard.Restored() && !t.Health.Up(seat.Node) }
	mute := slices.ContainsFunc(witnesses(&r.Header).Voters(), awaited) && !r.mayVote() && !mutant.On("seat that can't vote holds on")
	if (mute || r.damaged()) && r.Header.Exists() && !r.Changing() && !r.Owns() && t.Now() >= r.deferredUntil && config.Quorum(able) {
		r.passToAny(config.Voters())
	}
}

// mayFeed reports whether a seat may be sent the owner's latest state.
func (r *Replica) mayFeed(seat state.SeatID) bool {
	l, config := r.lead, &r.Header.Config
	switch {
	case r.ConfigCommitted() || slices.Contains(config.Seats, seat):
		return true
	case config.Has(seat): // an owner on a new seat was itself sent the config
		return l.anchored == l.configSeq || !slices.Contains(config.Seats, r.ID) || mutant.On("new seat gets a joint config first")
	}
	// A learner can't win, so it must never be the only survivor of a ballot: it would refuse every candidate that asks it.
	return mutant.On("learner outruns the voters")
}

// anchor notes when a majority of the old seats holds a joint config, and the testimony to that is stored.
// No candidate that has never heard of the new seats can win from then on.
func (r *Replica) anchor() {
	t, l, seq := r.table, r.lead, r.lead.configSeq
	if !r.Header.Config.Joint() || l.anchored == seq {
		return
	}
	if r.held(&state.Config{Seats: r.Header.Config.Seats}) < seq {
		return
	}
	if l.urgent() {
		t.Hurry(t.Guard.Witnessed())
	}
	if l.anchoring != seq {
		l.anchoring = seq
		t.AwaitLazily(t.Guard.Witnessed(), func() {
			if l.anchored = max(l.anchored, seq); r.lead == l {
				r.atEndOfTurn()
			}
		})
	}
}
