package placement

import "tagalong/internal/member"

// MetroRegionals lists the other regionals of this node's metro, in an order that spreads its edges evenly over them.
func (p *Planner) MetroRegionals() []member.ID {
	a := p.atlas()
	if a.self == nil {
		return nil
	}
	return a.inOwnOrder(a.metros[a.self.metro].regionals)
}

func (a *atlas) inOwnOrder(regionals []*node) []member.ID {
	return idsOf(cheapestFew(regionals, len(regionals), func(n *node) float64 { return unless(n == a.self, regionalOrder(a.self, n)) }))
}
