package core

import (
	"slices"
	"time"

	"tagalong/internal/env"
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

// All the disks of a write sync at once, so none holds a stored count that shows that the others have. Each holds an unconfirmed write in its place:
// a follower on the owner's voter, and the owner on all voters. A restarted voter that lacks such a position may have crashed
// before it was counted, or may be an old copy. It can't tell, and takes the position as a floor: it helps no candidate that lacks it.

// floor is an unconfirmed write's position, which the holder's disk holds.
type floor struct {
	Position state.Position
	Holder   state.VoterID
}

func (f *floor) Code(c *wire.Coder) {
	f.Position.Code(c)
	f.Holder.Code(c)
}

// inFlight is an owner's write that may commit before its stored count is stored.
type inFlight struct {
	Group    state.Group
	Position state.Position
	Voters   []state.VoterID
}

func (w *inFlight) Code(c *wire.Coder) {
	wire.String(c, &w.Group)
	w.Position.Code(c)
	wire.Slice(c, &w.Voters)
}

// unconfirmedOn gives the write as an unconfirmed one of some of its voters.
func (w *inFlight) unconfirmedOn(wanted func(member.ID) bool) (unconfirmedWrites []rollback.UnconfirmedWrite) {
	for _, voter := range w.Voters {
		if wanted(voter.Node) {
			unconfirmedWrites = append(unconfirmedWrites, rollback.UnconfirmedWrite{Group: w.Group, Voter: voter, Position: w.Position})
		}
	}
	return unconfirmedWrites
}

// ownWrites is the owner's unconfirmed writes. Each sync stores them afresh, and only a restart hands them to the guard.
type ownWrites struct {
	listed []ownWrite
	noted  []inFlight // as the next sync is to store them
	stored []inFlight // of all lanes, in the first
	record []byte
	coder  wire.Coder
}

type ownWrite struct {
	replica *Replica
	lead    *leadership
	since   time.Duration
}

func (f *ownWrites) Code(c *wire.Coder) { wire.Slice(c, &f.stored) }

// longestFlight keeps the list short when quorums are out of reach. A write that takes longer waits for its stored count.
const longestFlight = 8 * turn.Tick

func (t *Table) openFloors() {
	t.floors.open(t.Disk, keyspace.Floors)
	t.OnDetach = t.noteOwnWrites
	if value, ok := t.Disk.Get(keyspace.OwnWrites.Start()); ok && t.Lane == 0 {
		wire.MustDecode(value, &t.ownWrites)
	}
	for _, w := range t.ownWrites.stored {
		for _, unconfirmed := range w.unconfirmedOn(func(node member.ID) bool { return node != t.Self && !mutant.On("owner keeps no unconfirmed write") }) {
			t.Guard.KeepUnconfirmed(unconfirmed, rollback.UnknownMark)
		}
	}
}

// keepsUnconfirmed is false of the root. A floor outlasts its holder's disk until that is retired, and retiring it is a write to the root.
func (r *Replica) keepsUnconfirmed() bool {
	return r.Group != directory.Root || mutant.On("root keeps unconfirmed writes")
}

// listOwnWrite has the owner's unconfirmed writes stored with each sync, until its writes have committed.
func (r *Replica) listOwnWrite() {
	if t, l := r.table, r.lead; l.listed == 0 && r.dirty == t.Unsynced() && r.keepsUnconfirmed() {
		l.listed = r.dirty
		t.ownWrites.listed = append(t.ownWrites.listed, ownWrite{r, l, t.Now()})
	}
}

// StoreOwnWrites stores every lane's on the node's own disk, before each sync. It is for the first lane's table.
func (t *Table) StoreOwnWrites(disk env.Disk) {
	f, wasEmpty := &t.ownWrites, len(t.ownWrites.stored) == 0
	clear(f.stored)
	f.stored = f.stored[:0]
	for _, each := range *t.siblings {
		if !each.Detached() {
			each.noteOwnWrites()
		} else if mutant.On("a detached lane's owners keep no unconfirmed write") {
			continue
		}
		if each == t || !mutant.On("only the first lane's owners keep unconfirmed writes") {
			f.stored = append(f.stored, each.ownWrites.noted...)
		}
	}
	if !wasEmpty || len(f.stored) > 0 {
		f.record = f.coder.Append(f.record[:0], f)
		disk.Set(keyspace.OwnWrites.Start(), f.record)
	}
}

// noteOwnWrites also forgets the flights that are over.
func (t *Table) noteOwnWrites() {
	f := &t.ownWrites
	clear(f.noted)
	f.noted = f.noted[:0]
	f.listed = slices.DeleteFunc(f.listed, func(w ownWrite) bool {
		r, l := w.replica, w.lead
		if r.lead != l || l.handed || l.committed.Position == r.Header.Position || t.Now()-max(w.since, l.committedAt) > longestFlight {
			l.listed = 0
			return true
		}
		f.noted = append(f.noted, inFlight{r.Group, r.Header.Position, r.Header.Config.AllVoters()})
		return false
	})
}

// keepOwnersWrite is for an update that left before its owner had synced it. A learner keeps no unconfirmed write:
// it isn't counted, and no candidate would ask it for that state.
func (r *Replica) keepOwnersWrite(from frames.Sender, u *update) {
	if u.Durable <= from.Mark() || !u.Header.Config.Has(r.ID) || mutant.On("follower keeps no unconfirmed write") {
		return
	}
	for _, voter := range u.Header.Config.AllVoters() {
		if voter.Node == from.ID {
			r.table.Guard.KeepUnconfirmed(rollback.UnconfirmedWrite{Group: r.Group, Voter: voter, Position: u.Header.Position}, u.Durable)
		}
	}
}

// OnUnconfirmed gives the count of syncs that covers the floors that it has set.
func (t *Table) OnUnconfirmed(holder state.VoterID, unconfirmedWrites []rollback.UnconfirmedWrite) (written turn.Mark) {
	for _, unconfirmed := range unconfirmedWrites {
		if !t.Has(unconfirmed.Group.Bucket()) || holder.Node != 0 && !t.hears(holder.Node, unconfirmed.Group) {
			continue
		}
		r := t.voter(unconfirmed.Group, unconfirmed.Voter)
		if r == nil || !r.Header.Position.Less(unconfirmed.Position) {
			continue
		}
		if unconfirmed.Position.Seq == 0 { // it stands only for a promise (bid.go)
			r.promise(unconfirmed.Position.Ballot)
		} else if f := (floor{unconfirmed.Position, holder}); !slices.Contains(t.floors.of[r.Group], f) {
			r.setFloors(append(t.floors.of[r.Group], f))
			// Under a lower ballot the group could go on for ever, and never reach the floor.
			if !mutant.On("floor is no promise") {
				r.promise(unconfirmed.Position.Ballot)
			}
			r.save()
		}
		written = max(written, t.Count(r.dirty))
	}
	return written
}

// RenewPromises makes those again that the last run was killed before storing. It is for the first turn, once Listener and Copies are set.
func (t *Table) RenewPromises() {
	t.OnUnconfirmed(state.VoterID{}, mutant.Zero("logged promise isn't made again", t.Guard.ForgottenPromises()))
}

// binds is false once the holder's disk is lost, since no candidate might ever reach the floor.
func (t *Table) binds(f floor, position state.Position) bool {
	return position.Less(f.Position) && !t.Retired(f.Holder)
}

// questionFloors is for a candidate that is below a floor. If it is the holder, either its bid is an old one or its disk has gone
// back unnoticed, and nothing would ever reach the floor. This voter finds out by a bid of its own, whose answers can't be old.
func (r *Replica) questionFloors(candidate member.ID) {
	if slices.ContainsFunc(r.table.floors.of[r.Group], func(f floor) bool { return f.Holder.Node == candidate }) {
		r.Campaign(Retry)
	}
}

// reviseFloors lowers each floor whose holder has lost what it claimed, to what that still holds.
func (r *Replica) reviseFloors(a *report) {
	held := r.table.floors.of[r.Group]
	if held == nil || a.Verdict == unknown || mutant.On("floor outlasts its holder's write") {
		return
	}
	for i, f := range held {
		if f.Holder.Node == a.Voter.Node && f.Holder.Incarnation == a.Voter.Incarnation && a.Position.Less(f.Position) {
			held[i].Position = mutant.Zero("floor falls below its holder", a.Position)
		}
	}
	r.save() // which sheds those that the voter has now reached
}

// shedFloors forgets the floors that the voter has reached. One that no longer binds still has it vetted.
func (r *Replica) shedFloors() {
	if held := r.table.floors.of[r.Group]; held != nil {
		r.setFloors(slices.DeleteFunc(held, func(f floor) bool { return r.dropped || !r.Header.Position.Less(f.Position) }))
	}
}

func (r *Replica) setFloors(f []floor) { r.table.floors.set(r.table.Disk, r.Group, f) }

// Floored counts the voters that have yet to catch up with an unconfirmed write.
func (t *Table) Floored() int { return len(t.floors.of) }

// belowFloor reports whether a position lacks a write that this voter may have been counted as holding.
func (r *Replica) belowFloor(position state.Position) bool { return position.Less(r.elector().Floor) }
