package main

import (
	"cmp"
	"slices"
)

// normalize gives one form to worlds that no step or check can tell apart.
func (m *model) normalize(w *world) {
	m.dropSpentGhosts(w)
	nodes := []*group{&w.group, &w.sites[0].group, &w.sites[1].group, &w.sites[0].image.group, &w.sites[1].image.group}
	if w.left.restarts == 0 {
		nodes = nodes[:owner+1]
	}
	tokens := make([]*token, 0, len(w.clients)+maxCalls)
	for c := range w.clients {
		tokens = append(tokens, &w.clients[c].session)
	}
	for i := range m.calls {
		tokens = append(tokens, &w.requests[i].session)
	}
	rankVersions(nodes, tokens)
	if a, b := &w.sites[0], &w.sites[1]; compareSites(a, b) < 0 {
		*a, *b = *b, *a
	}
	if !m.players { // a forged token may name a sheet that is yet to come
		renameSheets(w, nodes, tokens)
	}
}

func (m *model) dropSpentGhosts(w *world) {
	for i, c := range m.calls {
		cl := &w.clients[c.client]
		if cl.phase != waiting || int(cl.call) != i {
			w.requests[i].tried = false
		}
		if w.left.sessions == 0 || m.nextCall(w, c.client) < 0 {
			cl.saved = 0
		}
	}
	if m.left.deploys == 0 {
		w.met, w.known.decided = [2]calls{}, [2]calls{}
	}
	if m.left.sessions == 0 {
		w.answered = 0
	}
}

// rankVersions replaces each version by the number of lower ones that nodes hold.
func rankVersions(nodes []*group, tokens []*token) {
	held := make([]uint8, 0, 8)
	for _, g := range nodes {
		held = append(held, g.version)
	}
	slices.Sort(held)
	held = slices.Compact(held)
	rank := func(version uint8) uint8 {
		at, _ := slices.BinarySearch(held, version)
		return uint8(at)
	}
	for _, g := range nodes {
		g.version = rank(g.version)
	}
	for _, t := range tokens {
		t.version = rank(t.version)
	}
}

func compareSites(a, b *site) int {
	return cmp.Or(
		cmp.Compare(a.group.version, b.group.version),
		cmp.Compare(a.sheet.top, b.sheet.top),
		cmp.Compare(a.sheet.keys[0].stamp, b.sheet.keys[0].stamp),
		cmp.Compare(a.sheet.keys[1].stamp, b.sheet.keys[1].stamp))
}

// renameSheets numbers the names that still matter in the order that they are met, and frees the rest.
func renameSheets(w *world, nodes []*group, tokens []*token) {
	var renamed [maxSheets + 1]uint8
	w.names = 0
	rename := func(name uint8) uint8 {
		if name != 0 && renamed[name] == 0 {
			w.names++
			renamed[name] = w.names
		}
		return renamed[name]
	}
	for _, s := range [...]*sheet{&w.sites[0].sheet, &w.sites[1].sheet, &w.sites[0].image.sheet, &w.sites[1].image.sheet, &w.delayed} {
		s.name = rename(s.name)
		var moved counts
		for name, count := range s.counts {
			if count > 0 {
				moved[rename(uint8(name))] = count
			}
		}
		s.counts = moved
	}
	for _, t := range tokens {
		lacks := func(g *group) bool { return g.counts[t.sheet] < t.count }
		if w.left.counts == 0 && !slices.ContainsFunc(nodes, lacks) {
			t.sheet, t.count = 0, 0
		}
		t.sheet = rename(t.sheet)
	}
	for _, g := range nodes {
		var moved counts
		for name, count := range g.counts {
			moved[renamed[name]] = count
		}
		moved[0] = 0
		g.counts = moved
	}
}
