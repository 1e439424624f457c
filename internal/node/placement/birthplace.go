package placement

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// Birthplace is BirthFor for minted names. Most of their first voters must answer before any list is whole, used or not,
// so it takes five voters over two edges and a regional. Where edges are too few for that, it keeps the two: calls come before lists.
// A name has no room for a backstop.
func (p *Planner) Birthplace(deadline time.Duration) []member.ID {
	voters, a := p.BirthFor(deadline), p.atlas()
	var best layout
	for _, id := range voters[:min(len(voters), maxVoters)] {
		best.add(a.byID[id])
	}
	if a.self == nil || !best.edgePairIsMost() && len(voters) <= maxVoters {
		return voters
	}
	s := search{Planner: p, demand: demandAt(a.self), deadline: deadline, leastVoters: 5, noBackstop: true}
	if five := s.around(best.owner()); five.size > 0 {
		return five.ids()
	}
	if len(voters) > maxVoters { // the backstop takes the last voter's place
		return slices.Delete(voters, maxVoters-1, maxVoters)
	}
	return voters
}

func (l *layout) edgePairIsMost() bool {
	return l.size == 3 && len(slices.DeleteFunc(slices.Clone(l.nodes()), func(n *node) bool { return !n.edge })) == 2
}
