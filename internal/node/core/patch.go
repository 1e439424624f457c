package core

import (
	"bytes"
	"maps"
	"slices"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A seat that holds writes which never committed is on a fork, and no step leads back from there. But if its tail and the owner's
// both reach back to where they parted, the two states differ only in the keys of those steps. A patch is a last piece with just those.
//
// A large snapshot for a seat that holds a state begins with an empty piece. That deposes the seat, which then lists its latest steps.

// lastSteps is that list, newest first. The first step ends at Base, and each of the others where the one before it begins.
type lastSteps struct {
	address
	Transfer uint64
	Base     state.Stamp
	Steps    []touched
}

type touched struct {
	From state.Stamp
	Keys []string
}

func (*lastSteps) Kind() wire.Kind { return wire.LastSteps }
func (m *lastSteps) Code(c *wire.Coder) {
	m.address.Code(c)
	wire.Uint(c, &m.Transfer)
	m.Base.Code(c)
	wire.Slice(c, &m.Steps)
}

func (s *touched) Code(c *wire.Coder) {
	s.From.Code(c)
	wire.Each(c, &s.Keys, wire.String)
}

// mayPatch is true once in a ballot, since a seat can't fork again and a patch that fails must be followed by a snapshot.
func (r *Replica) mayPatch(k *link) bool {
	return r.large() && !k.isCopy() && !k.patched && k.base != state.Stamp{}
}

func (p *piece) asksForSteps() bool { return p.Number == 0 && !p.Last && len(p.Changes) == 0 }

// tellLastSteps follows a piece that the seat has taken. It goes ahead of the ack.
func (r *Replica) tellLastSteps(from frames.Sender, u *update) {
	if !u.Piece.asksForSteps() || r.tail == nil {
		return
	}
	m, end, size := &lastSteps{address: u.address, Transfer: u.Piece.Transfer, Base: r.Header.Base}, r.Header.Base, 0
	for _, s := range slices.Backward(r.tail.steps) {
		if s.To != end || size > pieceBytes {
			break
		}
		var keys []string
		for ch := range s.Changes.All() {
			keys, size = append(keys, ch.Key), size+len(ch.Key)
		}
		m.Steps, end = append(m.Steps, touched{s.From, keys}), s.From
	}
	r.table.Links.Send(from.ID, m)
}

func (t *Table) onLastSteps(from frames.Sender, m *lastSteps) {
	r := t.resident.get(m.Group)
	if r == nil || !r.Owns() || r.lead.ballot != m.Ballot || m.Seat.Node != from.ID {
		return
	}
	k := r.lead.link(m.Seat)
	if k.patched || k.transfer == nil || k.transfer.piece.Transfer != m.Transfer {
		return
	}
	r.seal()
	if changes, ok := r.differences(m.Steps); ok {
		p := &piece{Transfer: t.ask(), Last: true, PatchOf: &m.Base, Changes: changes}
		k.patched, k.transfer = true, &transfer{piece: p, header: r.Header}
		t.countCopied("patch", true, p)
		r.atEndOfTurn()
	}
}

// differences gives the present value of each key that this seat or another has written since the last state that both held.
func (r *Replica) differences(theirs []touched) (changes []state.Change, ok bool) {
	keys := map[string]bool{}
	for _, their := range theirs {
		for _, key := range mutant.Zero("patch undoes nothing", their.Keys) {
			keys[key] = true
		}
		own, shared := r.stepsBetween(their.From, r.Header.Base)
		if !shared {
			continue
		}
		for _, s := range own {
			for ch := range s.Changes.All() {
				keys[ch.Key] = true
			}
		}
		size := 0
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			value, held := r.Keys().Get(key)
			if size += len(key) + len(value); size > tailBytes {
				return nil, false
			}
			changes = append(changes, state.Change{Key: key, Value: bytes.Clone(value), Deleted: !held})
		}
		return changes, true
	}
	return nil, false
}

// takePatch changes nothing unless the result has the checksum of the update's header.
func (m *Mirror) takePatch(store *state.Store, u *update) verdict {
	sum := m.Header.Checksum
	for i, ch := range u.Piece.Changes {
		if i > 0 && ch.Key <= u.Piece.Changes[i-1].Key && !mutant.On("a key comes once in a patch") {
			return mismatch
		}
		if old, ok := store.Get(m.Slot, ch.Key); ok {
			sum.Remove(ch.Key, old)
		}
		if !ch.Deleted {
			sum.Add(ch.Key, ch.Value)
		}
	}
	if m.Header.Base != *u.Piece.PatchOf || !sum.Matches(&u.Header, false) && !mutant.On("patch undoes nothing") {
		return mismatch
	}
	store.Apply(m.Slot, u.Piece.Changes)
	m.adopt(&u.Header)
	m.abandon(store)
	return holds
}
