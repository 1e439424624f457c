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
	if h.Former == nil || mutant.On("dropped voter isn't asked") {
		return &h.Config
	}
	all := &state.Config{Number: h.Config.Number, Seats: slices.Clone(h.Config.Seats), Next: h.Config.Next}
	for _, node := range h.FormerNodes() {
		all.Seats = append(all.Seats, state.SeatID{Node: node, Incarnation: rollback.AnyDisk})
	}
	return all
}

// vouched reports whether the seat may vote under the header that it holds.
func (r *Replica) vouched() bool {
	return r.vouchedFor(witnesses(&r.Header), r.Header.Born) && r.Sound()
}

// vouchedFor reports whether the seat is known to have forgotten no vote among a config's witnesses.
// One that this run has made for a move needs nobody's word: it has a new serial, so no earlier run can have voted as it.
func (r *Replica) vouchedFor(config *state.Config, born uint64) bool {
	return r.table.vouchedBy(config) && r.surveyed(config, born) || r.table.enlisted[r.Group]
}

func (t *Table) noteEnlistment(r *Replica) {
	if !t.Fresh && !mutant.On("new seat awaits an absent voter's word") {
		t.enlisted[r.Group] = true
	}
}

// endEnlistment forgets that the seat is new once it can vote as any other.
func (r *Replica) endEnlistment() {
	if t := r.table; t.enlisted[r.Group] && !r.Seat.Unsettled() && t.hasWordOf(&r.Header.Config) {
		delete(t.enlisted, r.Group)
	}
}

func (t *Table) hasWordOf(config *state.Config) bool {
	return t.Fresh || t.unheard(config.Seats).none() && t.unheard(config.Next).none()
}

// excusing is true of a seat that can vote only while enough of its fellows attest to an excuse.
func (r *Replica) excusing() bool {
	return !r.table.hasWordOf(&r.Header.Config) && !r.table.enlisted[r.Group]
}

// vouchedBy reports whether all who could have seen this disk vote among these seats have vouched for it, or are excused.
// Each set of a joint config has its own quorum, and so is judged alone.
func (t *Table) vouchedBy(config *state.Config) bool {
	if mutant.On("vote without the other voters' word") {
		return true
	}
	seats, former := splitFormer(config.Seats)
	ofSeats, ofNext, ofFormer := t.unheard(seats), t.unheard(config.Next), t.unheard(former)
	return (ofSeats.none() || t.attested(seats, len(seats)/2, ofSeats.Excuse)) &&
		(ofNext.none() || t.attested(config.Next, len(config.Next)/2, ofNext.Excuse)) &&
		(ofFormer.none() || t.attested(config.Seats, 1, ofFormer.Excuse))
}

// splitFormer takes apart the seats that witnesses gives.
func splitFormer(all []state.SeatID) (seats, former []state.SeatID) {
	n := len(all)
	for n > 0 && all[n-1].Incarnation == rollback.AnyDisk {
		n--
	}
	return all[:n], all[n:]
}

// absence is some seats whose word is lacking, and the excuse that covers them all.
type absence struct {
	seats int
	rollback.Excuse
}

func (a absence) none() bool { return a.seats == 0 }

// unheard asks the seats that have yet to vouch.
func (t *Table) unheard(seats []state.SeatID) absence {
	a := absence{Excuse: rollback.BestExcuse}
	for _, seat := range seats {
		if !t.Guard.Meet(seat.Node, seat.Incarnation) {
			a = absence{a.seats + 1, a.And(t.Guard.Excuse(seat.Node))}
		}
	}
	return a
}

// attested reports whether enough seats attest to an excuse. With this one they must be a majority, so that one of them is a good disk.
func (t *Table) attested(seats []state.SeatID, needed int, excuse rollback.Excuse) bool {
	if mutant.On("one attester is enough among five") {
		needed = 1
	}
	for _, seat := range seats {
		if t.Guard.Attests(seat, excuse) {
			needed--
		}
	}
	return excuse.Ground != rollback.NoExcuse && (needed <= 0 || mutant.On("farewell needs nobody's word"))
}

// silent reports whether a seat's word is lacking, and won't come soon.
func (t *Table) silent(seat state.SeatID) bool {
	return !t.Health.Up(seat.Node) && !t.Guard.Meet(seat.Node, seat.Incarnation)
}

// mayAccept reports whether the seat may vote on an owner's update, and whether it need not be wary.
func (r *Replica) mayAccept(u *update) (may, sure bool) {
	own, shown := &r.Header, &u.Header
	if u.Bare {
		shown = own
	}
	named := witnesses(shown)
	// A settled config holds all that earlier voters could testify to, and one of them may be gone for good.
	if shown.Settled() && shown.Config.Number >= own.Config.Number && !mutant.On("former voter's word is awaited") {
		sure = r.vouchedFor(named, shown.Born) && r.Sound()
	} else {
		sure = r.vouched() && r.vouchedFor(named, shown.Born)
	}
	return (sure || r.mayBeWary(named, shown.Born)) && r.mayJoin(named), sure
}

// standAside is for a seat that is damaged, or can't vote for lack of an absent node's word. Calls would keep coming to it, though the others may be a quorum.
func (r *Replica) standAside() {
	t, config := r.table, &r.Header.Config
	able := func(seat state.SeatID) bool { return seat != r.ID && t.Live(seat) }
	awaited := func(seat state.SeatID) bool { return t.silent(seat) || !r.confirmed() && t.absent(seat) }
	mute := slices.ContainsFunc(witnesses(&r.Header).Voters(), awaited) && !r.mayVote() && !mutant.On("seat that can't vote holds on")
	if (mute || r.damaged()) && r.Header.Exists() && !r.Changing() && !r.Owns() && t.Now() >= r.deferred().until && config.Quorum(able) {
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
