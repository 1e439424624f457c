package placement

import (
	"slices"

	"tagalong/internal/member"
)

const (
	neighbourEdges     = 36
	neighbourRegionals = 6
	distantEdges       = 3 // in this metro, to show how delay grows with distance
	foreignRegionals   = 3
	audienceRegionals  = 48
	audienceEdges      = 96 // of a regional
)

// Neighbours lists whom to measure and whom to ask for a route: the nearest edges, nearest first,
// then the metro's nearest regionals, then a few far nodes.
func (p *Planner) Neighbours() []member.ID {
	a := p.atlas()
	self := a.self
	if self == nil || a.neighbours != nil {
		return a.neighbours
	}
	near := a.nearbyOf(self)
	near = near[:min(len(near), neighbourEdges)]
	home := a.metros[self.metro]
	a.neighbours = idsOf(slices.Concat(
		near,
		cheapestFew(home.regionals, neighbourRegionals, func(n *node) float64 { return unless(n == self, regionalOrder(self, n)) }),
		cheapestFew(home.edges, distantEdges, func(n *node) float64 {
			return unless(n == self || slices.Contains(near, n), draw(uint64(self.id), n.id))
		}),
		cheapestFew(a.regionals, foreignRegionals, func(n *node) float64 {
			return unless(n.metro == self.metro, draw(uint64(self.id), n.id))
		}),
	))
	return a.neighbours
}

// Regionals lists those of all metros.
func (p *Planner) Regionals() []member.ID { return idsOf(p.atlas().regionals) }

// Abroad is false only for the other edges of an edge's own domain, with which alone it can commit nothing.
func (p *Planner) Abroad(id member.ID) bool {
	self, n := p.atlas().self, p.atlas().byID[id]
	return self == nil || n == nil || !self.edge || !n.edge || n.domain != self.domain
}

// regionalOrder spreads a metro's nodes evenly over its regionals, in [0, 1).
func regionalOrder(from, regional *node) float64 { return draw(uint64(from.id), regional.id) }

func unless(barred bool, cost float64) float64 {
	if barred {
		return never
	}
	return cost
}

// Audience lists whom to warn when a node goes silent: those likely to share voters with it or to route to it.
func (p *Planner) Audience(of member.ID) []member.ID {
	a := p.atlas()
	n := a.byID[of]
	if n == nil {
		return nil
	}
	home := a.metros[n.metro]
	edges, regionals := a.nearbyOf(n), home.regionals
	if !n.edge {
		edges = cheapestFew(home.edges, audienceEdges, func(e *node) float64 { return regionalOrder(e, n) })
	}
	if !n.edge || len(regionals) == 0 {
		regionals = a.regionals
	}
	regionals = cheapestFew(regionals, audienceRegionals, func(r *node) float64 { return unless(r == n, distance(n, r)) })
	return idsOf(slices.Concat(edges, regionals))
}
