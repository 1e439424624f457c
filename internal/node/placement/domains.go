package placement

import "slices"

// What whole domains' outages cost a layout, for each call. They are rare, so this decides only between layouts that bear
// single outages about equally well (journal/decisions/outages/whole-domains.md).
const (
	pairCost  = 2.0 // of two voters in another domain than the owner's, whose loss leaves every commit to the regional
	thirdCost = 1.0 // of no voter where the owner's clients go when its own domain is out
)

// domainCost is zero where a regional is near enough to stand in.
func (s *search) domainCost(l *layout) (cost float64) {
	owner := l.owner()
	timely := func(n *node) bool { return !n.edge && s.roundTrip(owner, n)+s.waits.overhead < s.late() }
	if !owner.edge || slices.ContainsFunc(l.nodes(), timely) {
		return 0
	}
	third := s.Watchers(owner.id)
	cost = thirdCost
	for _, n := range l.nodes() {
		if n.domain != owner.domain && l.inDomainOf(n) > 1 {
			cost += pairCost / 2
		}
		if len(third) > 0 && n.id == third[0] {
			cost -= thirdCost
		}
	}
	return cost
}
