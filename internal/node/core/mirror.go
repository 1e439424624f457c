package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Mirror is one state of a group, which an owner's updates move forward. Voters and copies both hold one.
type Mirror struct {
	Slot   state.Slot
	Header state.Header
	intake *intake
}

// intake is a snapshot on its way in.
type intake struct {
	ballot           state.Ballot
	transfer, pieces uint64
	slot             state.Slot
	sum              state.Checksum
	highest          string // of its keys
}

// add stores a piece. Only a change that the snapshot had missed can replace a key, so the others need no read.
func (in *intake) add(store *state.Store, changes []state.Change) {
	for i, ch := range changes {
		if ch.Key > in.highest {
			in.highest = ch.Key
		} else if old, ok := store.Get(in.slot, ch.Key); ok {
			in.sum.Remove(ch.Key, old)
		}
		if !ch.Deleted {
			in.sum.Add(ch.Key, ch.Value)
		}
		if !mutant.On("a key comes once in a piece") {
			store.Apply(in.slot, changes[i:i+1])
		}
	}
	if mutant.On("a key comes once in a piece") {
		store.Apply(in.slot, changes)
	}
}

// Code implements wire.Value.
func (m *Mirror) Code(c *wire.Coder) {
	wire.Uint(c, &m.Slot)
	m.Header.Code(c)
}

// take applies an update. It gives the steps that it applied, and whether the mirror now holds a later state.
func (m *Mirror) take(store *state.Store, u *update) (v verdict, applied []step, advanced bool) {
	if !m.Header.Position.Less(u.Header.Position) && (u.Piece == nil || !mutant.On("snapshot over a higher position")) {
		return holds, nil, false
	}
	if u.Piece != nil {
		v = m.takePiece(store, u)
		return v, nil, v == holds
	}
	if m.Header.Base != u.Header.Base {
		first := stepFrom(u.Steps, m.Header.Base)
		if first < 0 {
			return mismatch, nil, false
		}
		applied = u.Steps[first:]
	}
	trusts := u.Voter.Serial == copySerial || mutant.On("follower takes the owner's checksum on trust") || mutant.On("delta ignores the ballot")
	if !trusts && !m.addsUp(store, applied, &u.Header) {
		return garbled, nil, false
	}
	for i := range applied {
		store.ApplyBatch(m.Slot, applied[i].Changes)
	}
	m.adopt(&u.Header)
	m.abandon(store)
	return holds, applied, true
}

// addsUp keeps a fault in an owner's memory from reaching a quorum, where no replica would be left to repair it from.
func (m *Mirror) addsUp(store *state.Store, steps []step, h *state.Header) bool {
	reckoning := store.Reckon(m.Slot)
	for i := range steps {
		reckoning.Apply(steps[i].Changes)
	}
	return reckoning.Leads(m.Header.Checksum, h.Checksum)
}

func (m *Mirror) takePiece(store *state.Store, u *update) verdict {
	p, in := u.Piece, m.intake
	if p.PatchOf != nil {
		return m.takeDiff(store, u)
	}
	if in == nil || in.ballot != u.Ballot || in.transfer != p.Transfer {
		if p.Number > 0 {
			return mismatch
		}
		m.abandon(store)
		in = &intake{ballot: u.Ballot, transfer: p.Transfer, slot: store.NewSlot()}
		if !p.Last {
			m.intake = in
			store.SetPartial(in.slot, true)
		}
	}
	if p.Number < in.pieces {
		return tookPiece
	}
	if p.Number > in.pieces {
		return mismatch
	}
	in.add(store, p.Changes)
	if in.pieces++; !p.Last {
		return tookPiece
	}
	if !in.sum.Matches(&u.Header, p.ValuesOnly) && !mutant.On("snapshot isn't checked") {
		m.intake = in
		m.abandon(store)
		return garbled
	}
	if m.intake != nil {
		store.SetPartial(in.slot, false)
	}
	if m.Header.Exists() {
		store.Drop(m.Slot)
	}
	m.Slot, m.intake = in.slot, nil
	m.adopt(&u.Header)
	return holds
}

// adopt takes an update's header, whose voters are in the update's own memory.
func (m *Mirror) adopt(h *state.Header) {
	voters := m.Header.Config.Voters
	if !slices.Equal(voters, h.Config.Voters) {
		voters = slices.Clone(h.Config.Voters)
	}
	m.Header = *h
	m.Header.Config.Voters = voters
}

func (m *Mirror) abandon(store *state.Store) {
	if m.intake != nil {
		store.Drop(m.intake.slot)
		store.SetPartial(m.intake.slot, false)
		m.intake = nil
	}
}

// Intact reads all of a copy's keys, and reports whether they are those of its header.
func (m *Mirror) Intact(store *state.Store, valuesOnly bool) bool {
	return state.Sum(store.Keys(m.Slot)).Matches(&m.Header, valuesOnly) || mutant.On("stored copy isn't checked")
}

// Discard deletes the mirror's keys.
func (m *Mirror) Discard(store *state.Store) {
	m.abandon(store)
	store.Drop(m.Slot)
}
