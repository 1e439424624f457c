package placement

import (
	"slices"

	"tagalong/internal/member"
)

// Watchers gives the two nodes that get a node's heartbeats: near it, of its kind, and in other domains
// where possible. Nodes with the same members give the same answer.
func (p *Planner) Watchers(of member.ID) []member.ID {
	a := p.atlas()
	n := a.byID[of]
	if n == nil {
		return nil
	}
	if n.watchers == nil {
		l := layoutOf(n)
		cost := func(w *node) float64 { return unless(l.has(w), watchingKm(n, w)+l.crowding(w, 1)) }
		for range 2 {
			w := cheapest(a.kinOf(n), cost)
			if w == nil || l.crowding(w, 1) > 0 {
				w = cheapest(a.nodes, cost)
			}
			if w != nil {
				l.add(w)
			}
		}
		n.watchers = l.ids()[1:]
	}
	return n.watchers
}

// kinOf lists the nodes of n's kind in its metro.
func (a *atlas) kinOf(n *node) []*node {
	if n.edge {
		return a.metros[n.metro].edges
	}
	return a.metros[n.metro].regionals
}

func watchingKm(n, watcher *node) float64 {
	const otherMetroKm = 1e5
	if watcher.metro != n.metro {
		return distance(n, watcher) + otherMetroKm
	}
	return distance(n, watcher)
}

// Watched lists the nodes that have this one among their Watchers.
func (p *Planner) Watched() []member.ID {
	a := p.atlas()
	if a.watched == nil && a.self != nil {
		a.watched = []member.ID{}
		for _, n := range a.nodes {
			if !a.hasBetterWatchers(n) && slices.Contains(p.Watchers(n.id), p.selfID) {
				a.watched = append(a.watched, n.id)
			}
		}
	}
	return a.watched
}

// hasBetterWatchers looks for any two that n prefers to this node. For nearly every n that takes a few steps, where finding the best takes a pass over its metro.
func (a *atlas) hasBetterWatchers(n *node) bool {
	self := a.self
	kin := n.metro == self.metro && n.edge == self.edge
	if !kin {
		return twoWatchers(n, a.kinOf(n), never) || twoWatchers(n, a.nodes, watchingKm(n, self))
	}
	km := watchingKm(n, self)
	return self.edge && twoWatchers(n, a.partnersOf(self), km) || twoWatchers(n, a.kinOf(n), km)
}

// twoWatchers reports whether a pool has nodes within a distance of n, in two domains other than its own.
func twoWatchers(n *node, pool []*node, km float64) bool {
	first := n.domain
	for _, w := range pool {
		if w.domain != n.domain && w.domain != first && (km == never || watchingKm(n, w) < km) {
			if first != n.domain {
				return true
			}
			first = w.domain
		}
	}
	return false
}
