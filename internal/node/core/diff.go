package core

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A voter that holds writes which never committed is on a fork, and no step leads back from there. But if its history and the owner's
// both reach back to where they parted, the two states differ only in the keys of those steps. A diff is a last piece with just those.
//
// So a snapshot for a voter that may be on a fork begins with an empty piece. That deposes the voter, which then lists its latest steps.

// lastSteps is that list, newest first. The first step ends at Base, and each of the others where the one before it begins.
type lastSteps struct {
	address
	Transfer uint64
	Base     state.Position
	Steps    []touched
}

type touched struct {
	From state.Position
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

// mayDiff is true once in a ballot, since a voter can't fork again and a diff that fails must be followed by a snapshot.
func (r *Replica) mayDiff(k *link) bool {
	if !r.remembered() || k.isCopy() || k.diffed || k.base == (state.Position{}) {
		return false
	}
	_, from, _ := r.trace(k.base.Seq, r.worthSending(k))
	return from.Seq <= k.base.Seq
}

func (p *piece) asksForSteps() bool { return p.Number == 0 && !p.Last && len(p.Changes) == 0 }

// tellLastSteps follows a piece that the voter has taken. It goes ahead of the ack.
func (r *Replica) tellLastSteps(from frames.Sender, u *update) {
	if !u.Piece.asksForSteps() {
		return
	}
	m, end, size := &lastSteps{address: u.address, Transfer: u.Piece.Transfer, Base: r.Header.Base}, r.Header.Base, 0
	for _, s := range r.table.history.back(r.lastStep) {
		if s.To != end || size > int(min(pieceBytes, r.Header.SnapshotBytes()/8)) {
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
	if r == nil || !r.Owns() || r.lead.ballot != m.Ballot || m.Voter.Node != from.ID {
		return
	}
	k := r.lead.link(m.Voter)
	if k.diffed || k.transfer == nil || k.transfer.piece.Transfer != m.Transfer {
		return
	}
	r.seal()
	if tr := r.cutDiff(k, m); tr != nil {
		k.diffed, k.transfer = true, tr
		t.countCopied("patch", true, tr)
		r.atEndOfTurn()
	}
}

// sinceParting gives this voter's steps since the last state that another held too, and the keys that the other has written since.
func (r *Replica) sinceParting(theirs []touched, limit int) (own []slot, keys map[string]bool, ok bool) {
	base, at := r.Header.Base, r.lastStep
	keys = map[string]bool{}
	for _, their := range theirs {
		for _, key := range mutant.Zero("patch undoes nothing", their.Keys) {
			keys[key] = true
		}
		for base.Seq > their.From.Seq {
			e, kept := r.table.history.get(at)
			if limit -= len(e.Changes); !kept || e.To != base || limit < 0 {
				return nil, nil, false
			}
			own, base, at = append(own, at), e.From, e.before
		}
		if base == their.From {
			slices.Reverse(own)
			return own, keys, true
		}
	}
	return nil, nil, false
}

// cutDiff gives a diff, or nil. A long one ends at a checkpoint, from which the voter is caught up in slices.
// That must come after this voter's first write of each forked key, since the values before those are no longer known.
func (r *Replica) cutDiff(k *link, m *lastSteps) *transfer {
	t := r.table
	own, forked, ok := r.sinceParting(m.Steps, r.worthSending(k))
	if !ok {
		return nil
	}
	least := 0
	for i := 0; i < len(own) && len(forked) > 0; i++ {
		e, _ := t.history.get(own[i])
		for ch := range e.Changes.All() {
			if forked[ch.Key] {
				delete(forked, ch.Key)
				least = i
			}
		}
	}
	changes, header, size := map[string]state.Change{}, r.Header, 0
	note := func(ch state.Change) {
		changes[ch.Key], size = ch, size+len(ch.Key)+len(ch.Value)
	}
	for _, key := range slices.Sorted(maps.Keys(forked)) {
		value, held := r.Keys().Get(key)
		if note(state.Change{Key: key, Value: bytes.Clone(value), Deleted: !held}); size > tailBytes {
			return nil
		}
	}
	for i, at := range own {
		e, _ := t.history.get(at)
		for ch := range e.Changes.All() {
			note(ch)
		}
		if i >= least && i < len(own)-1 && size >= sliceBytes && r.stopAt(&e, k, &header) {
			break
		}
	}
	p := &piece{Transfer: t.ask(), Last: true, PatchOf: &m.Base}
	p.Changes = slices.SortedFunc(maps.Values(changes), func(a, b state.Change) int { return strings.Compare(a.Key, b.Key) })
	if state.Size(p.Changes) > tailBytes {
		return nil
	}
	for i, ch := range p.Changes { // which share the history's memory
		p.Changes[i].Key, p.Changes[i].Value = strings.Clone(ch.Key), bytes.Clone(ch.Value)
	}
	return &transfer{piece: p, header: header}
}

// takeDiff changes nothing unless the result has the checksum of the update's header.
func (m *Mirror) takeDiff(store *state.Store, u *update) verdict {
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
