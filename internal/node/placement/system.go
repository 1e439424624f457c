package placement

import (
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
)

// SystemVoters gives three regionals for a system group, in different metros where there are that many.
// Nodes with the same members give the same answer. It gives nil with under three regionals.
func (p *Planner) SystemVoters(key uint64) []member.ID { return p.systemVoters(key, noneOut) }

func noneOut(member.ID) bool { return false }

// systemVoters takes a regional that is out only for want of another.
func (p *Planner) systemVoters(key uint64, out func(member.ID) bool) []member.ID {
	first := cheapest(p.atlas().regionals, func(n *node) float64 {
		if !n.active || out(n.id) {
			return never
		}
		return draw(key, n.id)
	})
	if l := p.withPartners(first, out); l.size == 3 {
		return l.ids()
	}
	return nil
}

// SystemBirth is SystemVoters, led by one that isn't under pressure. It passes over lost regionals, and over any that are down if most would be.
func (p *Planner) SystemBirth(key uint64) []member.ID {
	down := func(id member.ID) bool { return !p.health.Up(id) }
	voters := p.systemVoters(key, p.health.Lost)
	if 2*len(slices.DeleteFunc(slices.Clone(voters), down)) < len(voters) {
		voters = p.systemVoters(key, down)
	}
	if voters == nil || mutant.On("a shard is born on dead regionals") {
		return p.SystemVoters(key)
	}
	if i := slices.IndexFunc(voters, func(id member.ID) bool { return p.health.Up(id) && !p.health.Full(id) }); i > 0 && p.health.Full(voters[0]) {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

// withPartners places a regional with those of like rank in other metros. All its system groups thus have the same voters,
// and their writes share frames and syncs however many regionals there are.
func (p *Planner) withPartners(first *node, out func(member.ID) bool) (l layout) {
	const lastResort = 1e9
	regionals := p.atlas().regionals
	for next := first; next != nil && l.size < 3; {
		l.add(next)
		next = cheapest(regionals, func(n *node) float64 {
			if !n.active || l.has(n) || l.size == 3 {
				return never
			} else if out(n.id) {
				return lastResort
			}
			return l.crowding(n, 1) + l.metroCrowding(n) + ranksApart(first, n) + draw(uint64(first.id), n.id)/1e4
		})
	}
	return l
}

// ranksApart may go round from the last to the first, or the regionals of middle rank would get more voters than the others.
func ranksApart(a, b *node) float64 {
	const tie = 1e-3
	direct := math.Abs(a.rank - b.rank)
	return min(direct, 1-direct+tie)
}

// Spread gives voters in more metros for a system group that this node owns, or nil if there are none to be had.
func (p *Planner) Spread(voters []member.ID) []member.ID {
	a := p.atlas()
	if a.self == nil || a.self.edge || !a.self.active {
		return nil
	}
	wider := p.withPartners(a.self, noneOut)
	metros := func(ids []member.ID) (count int) {
		var seen []*node
		for _, id := range ids {
			if n := a.byID[id]; n != nil && !slices.ContainsFunc(seen, func(other *node) bool { return other.metro == n.metro }) {
				seen = append(seen, n)
			}
		}
		return len(seen)
	}
	if wider.size < 3 || metros(wider.ids()) <= metros(voters) {
		return nil
	}
	return wider.ids()
}
