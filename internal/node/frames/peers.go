package frames

import (
	"fmt"
	"math/bits"
	"reflect"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// Peers holds what one part of a node knows of each other node.
// A record may be changed only in the turn in which Get has given it, or while it is in a list that Keeps has been told of. Or twins wouldn't see that.
type Peers[T any] struct {
	All []*T // only to be read. They are in a fixed order, for replayable runs

	create func(member.ID) *T
	blank  T
	ids    []member.ID // of All
	byID   map[member.ID]entry[T]
	// A call asks some fifty times, for the same few nodes.
	recent [256]entry[T] // by the last byte of their IDs

	twins   []*Peers[T]
	current []uint64 // for each of All, a bit for each twin that has it as it is
	lists   []*[]*T
	indexOf map[*T]uint32

	// Of a twin.
	bit   uint64
	stale []uint32
	parks uint64 // when it was last checked
}

type entry[T any] struct {
	id    member.ID
	index uint32
	peer  *T
}

// NewPeers is given what makes a peer's first record.
func NewPeers[T any](create func(member.ID) *T) *Peers[T] {
	return &Peers[T]{create: create, byID: map[member.ID]entry[T]{}, indexOf: map[*T]uint32{}}
}

// Keeps names lists that hold records from turn to turn. They should be short.
func (ps *Peers[T]) Keeps(lists ...*[]*T) { ps.lists = lists }

// Get gives a peer's record, which it makes if there is none.
func (ps *Peers[T]) Get(id member.ID) *T {
	e := &ps.recent[uint8(id)]
	if e.id != id || e.peer == nil {
		if *e = ps.byID[id]; e.peer == nil {
			*e = ps.add(id, ps.create(id))
		}
	}
	if len(ps.twins) > 0 {
		ps.touch(e.index)
	}
	return e.peer
}

// Each gets all the records.
func (ps *Peers[T]) Each(yield func(*T) bool) {
	for _, id := range ps.ids {
		if !yield(ps.Get(id)) {
			return
		}
	}
}

func (ps *Peers[T]) touch(index uint32) {
	for current := &ps.current[index]; *current != 0; *current &= *current - 1 {
		twin := ps.twins[bits.TrailingZeros64(*current)]
		twin.stale = append(twin.stale, index)
	}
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
	ps.byID[id], ps.indexOf[p], ps.All, ps.ids, ps.current = e, e.index, append(ps.All, p), append(ps.ids, id), append(ps.current, 0)
	return e
}

// UpdateTwin brings a shallow copy of the records up to date, and makes one if it is given nil.
// It copies only those that may have changed, so its work doesn't grow with the cluster.
func (ps *Peers[T]) UpdateTwin(to *Peers[T], t *turn.Turns) *Peers[T] {
	if to == nil {
		to = NewPeers[T](nil)
		to.bit, ps.twins = 1<<len(ps.twins), append(ps.twins, to)
	}
	for i := len(to.All); i < len(ps.All); i++ {
		e := to.add(ps.ids[i], new(T))
		to.recent[uint8(e.id)], to.stale = e, append(to.stale, e.index)
	}
	for _, i := range to.stale {
		*to.All[i] = *ps.All[i]
		ps.current[i] |= to.bit
	}
	to.stale = to.stale[:0]
	for _, list := range mutant.Zero("a twin misses a change in a list", ps.lists) {
		for _, p := range *list {
			ps.touch(ps.indexOf[p])
		}
	}
	if t.ChecksTwins && to.parks != t.Parks {
		to.parks = t.Parks
		ps.check(to)
	}
	return to
}

func (ps *Peers[T]) check(twin *Peers[T]) {
	for i, p := range ps.All {
		if !reflect.DeepEqual(p, twin.All[i]) {
			panic(fmt.Sprintf("a twin has missed a change: it has %+v for %+v", *twin.All[i], *p))
		}
	}
}
