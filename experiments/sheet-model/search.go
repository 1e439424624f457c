package main

import (
	"hash/maphash"
	"slices"
)

const (
	idStep    = 8   // leaves room between IDs for raised stamps
	highestID = 128 // 10 s ahead of the clock
)

// A model is one search: a scene, with at most one flaw.
type model struct {
	scene
	flaw  flaw
	fault string // the first promise that was broken
}

func (m *model) fail(fault string) {
	if m.fault == "" {
		m.fault = fault
	}
}

type result struct {
	states, depth int
	whole         bool // the search reached its end
	fault         string
	path          []step // a shortest one to the fault
}

// starts gives a world for each order of the IDs in which each client's rise, and so for any clocks. A liar's are the lowest, or the highest.
func (m *model) starts(w world, i int) []world {
	if i == len(m.calls) {
		return []world{w}
	}
	var ids []uint8
	if m.lies(m.calls[i].client) {
		ids = []uint8{idStep / 2, highestID}
	} else {
		for rank := range m.calls {
			ids = append(ids, uint8(rank+1)*idStep)
		}
	}
	var worlds []world
	for _, id := range ids {
		possible := true
		for j, r := range w.requests[:i] {
			possible = possible && r.id != id && (m.calls[j].client != m.calls[i].client || r.id < id)
		}
		if possible {
			w.requests[i].id = id
			worlds = append(worlds, m.starts(w, i+1)...)
		}
	}
	return worlds
}

// search goes breadth first, until a fault or the limit of states. It knows states by 64-bit hashes.
func search(s scene, f flaw, limit int) result {
	type trail struct {
		parent int // -1 at a start
		step   step
	}
	m := &model{scene: s, flaw: f}
	layer := m.starts(world{left: s.left}, 0)
	trails := slices.Repeat([]trail{{parent: -1}}, len(layer))
	seed, seen := maphash.MakeSeed(), map[uint64]bool{}
	var next []world
	var path []step
	at := 0
	moves := mover{model: m}
	moves.visit = func(w *world, last step) {
		if path != nil {
			return
		}
		m.checkStep(moves.from, w)
		m.normalize(w)
		if hash := maphash.Comparable(seed, *w); !seen[hash] {
			seen[hash] = true
			next, trails = append(next, *w), append(trails, trail{at, last})
			m.checkWorld(w)
		}
		if m.fault != "" {
			path = []step{last}
			for t := trails[at]; t.parent >= 0; t = trails[t.parent] {
				path = append(path, t.step)
			}
			slices.Reverse(path)
		}
	}
	depth := 0
	for ; len(layer) > 0; depth++ {
		for i := range layer {
			moves.from = &layer[i]
			moves.all()
			if path != nil || len(trails) >= limit {
				return result{states: len(trails), depth: depth, fault: m.fault, path: path}
			}
			at++
		}
		layer, next = next, layer[:0]
	}
	return result{states: len(trails), depth: depth, whole: true}
}
