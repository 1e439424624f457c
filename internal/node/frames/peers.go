package frames

import (
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// Peers holds what one part of a node knows of each other node.
type Peers[T any] struct {
	All []*T // in a fixed order, for replayable runs

	create func(member.ID) *T
	blank  T
	ids    []member.ID // of All
	byID   map[member.ID]entry[T]
	// A call asks some fifty times, for the same few nodes.
	recent [256]entry[T] // by the last byte of their IDs

	// For twins: which of All have been got since the lanes were last parked.
	parks   uint64
	touched []uint32
	stamps  []uint64 // parks, as each was last got
}

type entry[T any] struct {
	id    member.ID
	index uint32
	peer  *T
}

// NewPeers is given what makes a peer's first record.
func NewPeers[T any](create func(member.ID) *T) *Peers[T] {
	return &Peers[T]{create: create, byID: map[member.ID]entry[T]{}}
}

// Get gives a peer's record, which it makes if there is none.
func (ps *Peers[T]) Get(id member.ID) *T {
	e := &ps.recent[uint8(id)]
	if e.id != id || e.peer == nil {
		if *e = ps.byID[id]; e.peer == nil {
			*e = ps.add(id, ps.create(id))
		}
	}
	if ps.stamps[e.index] != ps.parks {
		ps.stamps[e.index], ps.touched = ps.parks, append(ps.touched, e.index)
	}
	return e.peer
}

// Peek gives a peer's record, or a blank one, only to be read. It changes nothing, so a lane may use it.
func (ps *Peers[T]) Peek(id member.ID) *T {
	if e := &ps.recent[uint8(id)]; e.id == id && e.peer != nil {
		return e.peer
	}
	if p := ps.byID[id].peer; p != nil {
		return p
	}
	return &ps.blank
}

func (ps *Peers[T]) add(id member.ID, p *T) entry[T] {
	e := entry[T]{id, uint32(len(ps.All)), p}
	ps.byID[id], ps.All, ps.ids, ps.stamps = e, append(ps.All, p), append(ps.ids, id), append(ps.stamps, 0)
	return e
}

// UpdateTwin brings a shallow copy of the records up to date, and makes one if it is given nil. It copies all after the lanes have been parked,
// and otherwise those that have been got: between parks, a change through a pointer that was kept doesn't show.
func (ps *Peers[T]) UpdateTwin(to *Peers[T], t *turn.Turns) *Peers[T] {
	if to == nil {
		to = NewPeers[T](nil)
	}
	if ps.parks != t.Parks {
		ps.parks, ps.touched = t.Parks, ps.touched[:0]
	}
	for i := len(to.All); i < len(ps.All); i++ {
		to.recent[uint8(ps.ids[i])] = to.add(ps.ids[i], new(*ps.All[i]))
	}
	if to.parks != ps.parks {
		to.parks = ps.parks
		for i, p := range mutant.Zero("a twin misses a park", ps.All) {
			*to.All[i] = *p
		}
	}
	for _, i := range ps.touched {
		*to.All[i] = *ps.All[i]
	}
	return to
}
