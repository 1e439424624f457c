package placement

import (
	"slices"

	"tagalong/internal/member"
)

// A borough is the nodes that share a table of owners. A metro is halved until an edge's table can hold a borough's groups, and follow their moves.
const (
	mostBoroughEdges      = 600
	leastBoroughRegionals = 2
	nearMetros            = 8
)

func (m *metro) boroughs() int {
	count := 1
	for len(m.edges) > count*mostBoroughEdges && len(m.regionals) >= 2*count*leastBoroughRegionals {
		count *= 2
	}
	return count
}

// regionalsOf gives a run of the metro's, so that one more regional shifts each border by one at most.
func (m *metro) regionalsOf(borough int) []*node {
	all, count := len(m.regionals), m.boroughs()
	return m.regionals[borough*all/count : (borough+1)*all/count]
}

// boroughOf halves the edges at their centre, from east to west and from north to south in turn.
func (m *metro) boroughOf(n *node) (borough int) {
	if !n.edge {
		for !slices.Contains(m.regionalsOf(borough), n) {
			borough++
		}
		return borough
	}
	edges := slices.Clone(m.edges)
	for cut := 0; 1<<cut < m.boroughs(); cut++ {
		centre := centreOf(edges)
		beyond := func(e *node) bool {
			if cut%2 == 0 {
				return e.at.z > centre.z
			}
			return e.at.y*centre.x > e.at.x*centre.y
		}
		side := beyond(n)
		if borough *= 2; side {
			borough++
		}
		edges = slices.DeleteFunc(edges, func(e *node) bool { return beyond(e) != side })
	}
	return borough
}

func centreOf(nodes []*node) point {
	var sum point
	for _, n := range nodes {
		sum = point{sum.x + n.at.x, sum.y + n.at.y, sum.z + n.at.z}
	}
	count := float64(len(nodes))
	return point{sum.x / count, sum.y / count, sum.z / count}
}

// Borough numbers this node's within its metro.
func (p *Planner) Borough() int { return p.atlas().borough }

// BoroughRegionals is MetroRegionals for this node's borough.
func (p *Planner) BoroughRegionals() []member.ID {
	a := p.atlas()
	if a.self == nil {
		return nil
	}
	return a.inOwnOrder(a.metros[a.self.metro].regionalsOf(a.borough))
}

// ForeignRegionals gives a regional that is up in each other borough, of this metro and of the nearest others.
func (p *Planner) ForeignRegionals() (chosen []member.ID) {
	a := p.atlas()
	if a.self == nil {
		return nil
	}
	choose := func(regionals []*node) *node {
		return cheapest(regionals, func(n *node) float64 { return unless(!p.health.Up(n.id), regionalOrder(a.self, n)) })
	}
	var ofMetros []*node
	for _, m := range a.metros {
		if n := choose(m.regionals); n != nil {
			ofMetros = append(ofMetros, n)
		}
	}
	for _, near := range cheapestFew(ofMetros, 1+nearMetros, func(n *node) float64 { return distance(a.self, n) }) {
		m := &a.metros[near.metro]
		for borough := range m.boroughs() {
			if n := choose(m.regionalsOf(borough)); n != nil && (n.metro != a.self.metro || borough != a.borough) {
				chosen = append(chosen, n.id)
			}
		}
	}
	return chosen
}
