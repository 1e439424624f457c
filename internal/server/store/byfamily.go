package store

import (
	"math/bits"
	"math/rand/v2"
)

// byFamily is a map that finds its value with one wait for memory, where Go's takes three in a row. Its zero value is empty.
type byFamily[V any] struct {
	places []placed[V] // open addressing, at most three quarters full
	count  int
}

type placed[V any] struct {
	family family // zero if the place is free
	value  V
}

// firstChoice spreads slots evenly, since they are numbered in order.
func (t *byFamily[V]) firstChoice(f family) int {
	at, _ := bits.Mul64(uint64(f)*0x9e3779b97f4a7c15, uint64(len(t.places)))
	return int(at)
}

func (t *byFamily[V]) wrap(at int) int { return at & (len(t.places) - 1) }

// find gives a family's place, or the free one that it would take.
func (t *byFamily[V]) find(f family) int {
	at := t.firstChoice(f)
	for t.places[at].family != f && t.places[at].family != 0 {
		at = t.wrap(at + 1)
	}
	return at
}

// get gives nil if the family has no value. The pointer is valid until a family is added or removed.
func (t *byFamily[V]) get(f family) *V {
	if t.count > 0 {
		if p := &t.places[t.find(f)]; p.family == f {
			return &p.value
		}
	}
	return nil
}

// add is get, but gives a new family the zero value.
func (t *byFamily[V]) add(f family) *V {
	if value := t.get(f); value != nil {
		return value
	}
	if t.count++; 4*t.count > 3*len(t.places) {
		t.makeRoom(t.count)
	}
	p := &t.places[t.find(f)]
	p.family = f
	return &p.value
}

// makeRoom sizes the table for so many families.
func (t *byFamily[V]) makeRoom(families int) {
	old := t.places
	t.places = newTable[placed[V]](max(16, 1<<bits.Len(uint(families+families/3))))
	for _, p := range old {
		if p.family != 0 {
			t.places[t.find(p.family)] = p
		}
	}
}

// remove takes a family that has a value.
func (t *byFamily[V]) remove(f family) {
	free := t.find(f)
	// Each later entry of the run moves into the gap, unless that would put it before its first choice.
	for at := t.wrap(free + 1); t.places[at].family != 0; at = t.wrap(at + 1) {
		if t.wrap(at-t.firstChoice(t.places[at].family)) >= t.wrap(at-free) {
			t.places[free], free = t.places[at], at
		}
	}
	t.places[free] = placed[V]{}
	if t.count--; len(t.places) > 16*max(t.count, 16) {
		t.makeRoom(2 * t.count)
	}
}

// all visits the families. None may be added or removed meanwhile.
func (t *byFamily[V]) all(yield func(family) bool) {
	for i := range t.places {
		if f := t.places[i].family; f != 0 && !yield(f) {
			return
		}
	}
}

// any gives a family at random. There must be one.
func (t *byFamily[V]) any() family {
	for {
		if f := t.places[rand.N(len(t.places))].family; f != 0 {
			return f
		}
	}
}
