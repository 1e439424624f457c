package frames

import "tagalong/internal/member"

// Peers holds what one part of a node knows of each other node.
type Peers[T any] struct {
	New func(member.ID) *T
	All []*T // in a fixed order, for replayable runs

	blank T
	byID  map[member.ID]*T
	// A call asks some fifty times, for the same few nodes.
	recent [256]entry[T] // by the last byte of their IDs
}

type entry[T any] struct {
	id   member.ID
	peer *T
}

// Get gives a peer's record, which it makes if there is none.
func (ps *Peers[T]) Get(id member.ID) *T {
	if e := &ps.recent[uint8(id)]; e.id == id && e.peer != nil {
		return e.peer
	}
	return ps.admit(id)
}

// Peek gives a peer's record, or a blank one, only to be read. It changes nothing, so a lane may use it.
func (ps *Peers[T]) Peek(id member.ID) *T {
	if e := &ps.recent[uint8(id)]; e.id == id && e.peer != nil {
		return e.peer
	}
	if p := ps.byID[id]; p != nil {
		return p
	}
	return &ps.blank
}

func (ps *Peers[T]) admit(id member.ID) *T {
	p := ps.byID[id]
	if p == nil {
		if ps.byID == nil {
			ps.byID = map[member.ID]*T{}
		}
		p = ps.New(id)
		ps.byID[id], ps.All = p, append(ps.All, p)
	}
	ps.recent[uint8(id)] = entry[T]{id, p}
	return p
}
