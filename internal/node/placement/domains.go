package placement

import "slices"

// What a layout pays, for each call, for the faults that take two of its edges at once: two outages, or a whole domain's.
// They are rare, so this decides only between layouts that bear single outages about equally well (journal/decisions/outages/whole-domains.md).
const (
	farVoterCost = 2.5 // of a regional among the voters: without any two of the edges, every commit is late
	pairCost     = 2.0 // more, if two of those share another domain than the owner's
	thirdCost    = 1.0 // of no voter where the owner's clients go when its own domain is out
)

// timely reports whether an owner's calls could wait for a node.
func (s *search) timely(owner, n *node) bool {
	return s.roundTrip(owner, n)+s.waits.overhead < s.late()
}

// domainCost is zero where a regional is near enough to stand in.
func (s *search) domainCost(l *layout) (cost float64) {
	owner := l.owner()
	if !owner.edge || slices.ContainsFunc(l.nodes(), func(n *node) bool { return !n.edge && s.timely(owner, n) }) {
		return 0
	}
	if third := s.Watchers(owner.id); len(third) > 0 && !slices.ContainsFunc(l.nodes(), func(n *node) bool { return n.id == third[0] }) {
		cost += thirdCost
	}
	if l.backstop != nil {
		return cost
	}
	for _, n := range l.nodes() {
		if n.domain != owner.domain && l.inDomainOf(n) > 1 {
			cost += pairCost / 2
		}
	}
	return cost + farVoterCost
}
