package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// All the disks of a write sync at once, so none holds testimony that the others have. Each holds a claim in its place:
// a follower on the owner's seat, and the owner on all seats. A restarted seat that lacks a claimed stamp may have crashed
// before it was counted, or may be an old copy. It can't tell, and takes the stamp as a floor: it helps no candidate that lacks it.

// floor is a claimed stamp, which the claimant's disk holds.
type floor struct {
	Stamp    state.Stamp
	Claimant state.SeatID
}

func (f *floor) Code(c *wire.Coder) {
	f.Stamp.Code(c)
	f.Claimant.Code(c)
}

// inFlight is an owner's write that may commit before its testimony is stored.
type inFlight struct {
	Group state.Group
	Stamp state.Stamp
	Seats []state.SeatID
}

func (w *inFlight) Code(c *wire.Coder) {
	wire.String(c, &w.Group)
	w.Stamp.Code(c)
	wire.Slice(c, &w.Seats)
}

// claimsOn gives the claims that the write makes on some of its seats.
func (w *inFlight) claimsOn(wanted func(member.ID) bool) (claims []rollback.Claim) {
	for _, seat := range w.Seats {
		if wanted(seat.Node) {
			claims = append(claims, rollback.Claim{Group: w.Group, Seat: seat, Stamp: w.Stamp})
		}
	}
	return claims
}

// flights is the owner's claims. Each sync stores them afresh, and only a restart hands them to the guard.
type flights struct {
	listed []flight
	stored []inFlight // of all lanes, in the first
}

type flight struct {
	replica *Replica
	lead    *leadership
	since   time.Duration
}

func (f *flights) Code(c *wire.Coder) { wire.Slice(c, &f.stored) }

// longestFlight keeps the list short when quorums are out of reach. A write that takes longer waits for its testimony.
const longestFlight = 8 * turn.Tick

func (t *Table) openFloors() {
	t.floors.open(t.Disk, keyspace.Floors)
	if value, ok := t.Disk.Get(keyspace.Flights.Start()); ok && t.Lane == 0 {
		wire.MustDecode(value, &t.flights)
	}
	for _, w := range t.flights.stored {
		for _, claim := range w.claimsOn(func(node member.ID) bool { return node != t.Self && !mutant.On("owner makes no claim") }) {
			t.Guard.Claim(claim, rollback.UnknownMark)
		}
	}
}

// claims is false of the root. A floor outlasts its claimant's disk until that is retired, and retiring it is a write to the root.
func (r *Replica) claims() bool { return r.Group != directory.Root || mutant.On("root makes claims") }

// listFlight has the owner's claims stored with each sync, until its writes have committed.
func (r *Replica) listFlight() {
	if t, l := r.table, r.lead; l.listed == 0 && r.dirty == t.Unsynced() && r.claims() {
		l.listed = r.dirty
		t.flights.listed = append(t.flights.listed, flight{r, l, t.Now()})
	}
}

// StoreFlights stores every lane's, before each sync. It is for the first lane's table.
func (t *Table) StoreFlights() {
	f, wasEmpty := &t.flights, len(t.flights.stored) == 0
	clear(f.stored)
	f.stored = f.stored[:0]
	for _, each := range *t.siblings {
		if each == t || !mutant.On("only the first lane's owners make claims") {
			f.stored = each.flights.appendTo(f.stored, t.Now())
		}
	}
	if !wasEmpty || len(f.stored) > 0 {
		t.record = t.coder.Append(t.record[:0], f)
		t.Disk.Set(keyspace.Flights.Start(), t.record)
	}
}

// appendTo forgets the flights that are over.
func (f *flights) appendTo(stored []inFlight, now time.Duration) []inFlight {
	f.listed = slices.DeleteFunc(f.listed, func(w flight) bool {
		r, l := w.replica, w.lead
		if r.lead != l || l.handed || l.committed.Stamp == r.Header.Stamp || now-max(w.since, l.committedAt) > longestFlight {
			l.listed = 0
			return true
		}
		stored = append(stored, inFlight{r.Group, r.Header.Stamp, r.Header.Config.Voters()})
		return false
	})
	return stored
}

// claimOwner is for an update that left before its owner had synced it. A learner makes no claim:
// it isn't counted, and no candidate would ask it for the state that it claimed.
func (r *Replica) claimOwner(from frames.Sender, u *update) {
	if u.Durable <= from.Mark() || !u.Header.Config.Has(r.ID) || mutant.On("follower makes no claim") {
		return
	}
	for _, seat := range u.Header.Config.Voters() {
		if seat.Node == from.ID {
			r.table.Guard.Claim(rollback.Claim{Group: r.Group, Seat: seat, Stamp: u.Header.Stamp}, u.Durable)
		}
	}
}

// OnClaims gives the mark that covers the floors that it has set.
func (t *Table) OnClaims(claimant state.SeatID, claims []rollback.Claim) (written turn.Mark) {
	for _, claim := range claims {
		if !t.Has(claim.Group.Bucket()) || claimant.Node != 0 && !t.hears(claimant.Node, claim.Group) {
			continue
		}
		r := t.seat(claim.Group, claim.Seat)
		if r == nil || !r.Header.Stamp.Less(claim.Stamp) {
			continue
		}
		if claim.Stamp.Seq == 0 { // only a promise is claimed (bid.go)
			r.promise(claim.Stamp.Ballot)
		} else if f := (floor{claim.Stamp, claimant}); !slices.Contains(t.floors.of[r.Group], f) {
			r.setFloors(append(t.floors.of[r.Group], f))
			// Under a lower ballot the group could go on for ever, and never reach the floor.
			if !mutant.On("floor is no promise") {
				r.promise(claim.Stamp.Ballot)
			}
			r.save()
		}
		written = max(written, r.dirty)
	}
	return written
}

// RenewPromises makes those again that the last run was killed before storing. It is for the first turn, once Listener and Copies are set.
func (t *Table) RenewPromises() {
	t.OnClaims(state.SeatID{}, mutant.Zero("logged promise isn't made again", t.Guard.ForgottenPromises()))
}

// binds is false once the claimant's disk is lost, since no candidate might ever reach the floor.
func (t *Table) binds(f floor, stamp state.Stamp) bool {
	return stamp.Less(f.Stamp) && !t.Retired(f.Claimant)
}

// questionFloors is for a candidate that is below a floor. If it is the claimant, either its bid is an old one or its disk has gone
// back unnoticed, and nothing would ever reach the floor. This seat finds out by a bid of its own, whose answers can't be old.
func (r *Replica) questionFloors(candidate member.ID) {
	if slices.ContainsFunc(r.table.floors.of[r.Group], func(f floor) bool { return f.Claimant.Node == candidate }) {
		r.Campaign(Retry)
	}
}

// reviseFloors lowers each floor whose claimant has lost what it claimed, to what that still holds.
func (r *Replica) reviseFloors(a *report) {
	held := r.table.floors.of[r.Group]
	if held == nil || a.Verdict == unknown || mutant.On("floor outlasts its claimant's write") {
		return
	}
	for i, f := range held {
		if f.Claimant.Node == a.Seat.Node && f.Claimant.Incarnation == a.Seat.Incarnation && a.Stamp.Less(f.Stamp) {
			held[i].Stamp = mutant.Zero("floor falls below its claimant", a.Stamp)
		}
	}
	r.save() // which sheds those that the seat has now reached
}

// shedFloors forgets the floors that the seat has reached. One that no longer binds still has it vetted.
func (r *Replica) shedFloors() {
	if held := r.table.floors.of[r.Group]; held != nil {
		r.setFloors(slices.DeleteFunc(held, func(f floor) bool { return r.dropped || !r.Header.Stamp.Less(f.Stamp) }))
	}
}

func (r *Replica) setFloors(f []floor) { r.table.floors.set(r.table.Disk, r.Group, f) }

// Floored counts the seats that have yet to catch up with a claim.
func (t *Table) Floored() int { return len(t.floors.of) }

// belowFloor reports whether a stamp lacks a write that this seat may have been counted as holding.
func (r *Replica) belowFloor(stamp state.Stamp) bool { return stamp.Less(r.elector().Floor) }
