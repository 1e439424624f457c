package placement

import (
	"slices"

	"tagalong/internal/member"
)

const maxVoters = 5

// layout is a set of voters: the owner, then its successors in order.
type layout struct {
	voters   [maxVoters]*node
	size     int
	backstop *node // the regional of five edges, which doesn't vote; or nil
}

func layoutOf(owner *node) layout { return layout{voters: [maxVoters]*node{owner}, size: 1} }

func (l *layout) owner() *node     { return l.voters[0] }
func (l *layout) nodes() []*node   { return l.voters[:l.size] }
func (l *layout) has(n *node) bool { return slices.Contains(l.nodes(), n) }
func (l *layout) hasRegional() bool {
	return slices.ContainsFunc(l.nodes(), func(n *node) bool { return !n.edge })
}

// keeps reports whether n has a replica.
func (l *layout) keeps(n *node) bool { return l.has(n) || n == l.backstop }

// ids lists the voters, and then any backstop.
func (l *layout) ids() []member.ID {
	if l.backstop != nil {
		return append(idsOf(l.nodes()), l.backstop.id)
	}
	return idsOf(l.nodes())
}

// complete reports whether l has three or five voters, and a replica on a regional.
func (l *layout) complete() bool {
	return l.size == 3 && l.hasRegional() || l.size == 5 && (l.hasRegional() || l.backstop != nil)
}

func (l *layout) add(n *node) {
	l.voters[l.size] = n
	l.size++
}

// Costs that outweigh any delay or distance, so that they are paid only for want of another node.
const (
	sharedMetroCost  = 1e6
	sharedDomainCost = 1e9
)

// inDomainOf counts the voters that would fail together with n.
func (l *layout) inDomainOf(n *node) int {
	count := 0
	for _, voter := range l.nodes() {
		if voter.domain == n.domain {
			count++
		}
	}
	return count
}

// crowding is the cost of placing n in a domain that already has as many voters as it should.
func (l *layout) crowding(n *node, perDomain int) float64 {
	return sharedDomainCost * float64(max(0, l.inDomainOf(n)+1-perDomain))
}

// metroCrowding is the cost of placing n, in a system group, in a metro that already has a voter.
func (l *layout) metroCrowding(n *node) float64 {
	cost := 0.0
	for _, voter := range l.nodes() {
		if voter.metro == n.metro {
			cost += sharedMetroCost
		}
	}
	return cost
}
