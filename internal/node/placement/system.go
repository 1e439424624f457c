package placement

import (
	"cmp"
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
)

// SystemVoters gives three regionals for a system group, or five if it may have that many, in different metros where there are enough.
// Nodes with the same members give the same answer. It gives nil with under three regionals.
func (p *Planner) SystemVoters(key uint64, most int) []member.ID {
	return p.systemVoters(key, most, noneOut)
}

func noneOut(member.ID) bool { return false }

// systemVoters takes a regional that is out only for want of another.
func (p *Planner) systemVoters(key uint64, most int, out func(member.ID) bool) []member.ID {
	first := cheapest(p.atlas().regionals, func(n *node) float64 {
		if !n.active || out(n.id) {
			return never
		}
		return draw(key, n.id)
	})
	if l := p.withPartners(first, most, out); l.size >= 3 {
		return l.ids()
	}
	return nil
}

// SystemBirth is SystemVoters, led by one that isn't under pressure. It passes over lost regionals, and over any that are down if most would be.
func (p *Planner) SystemBirth(key uint64, most int) []member.ID {
	down := func(id member.ID) bool { return !p.health.Up(id) }
	voters := p.systemVoters(key, most, p.health.Lost)
	if 2*len(slices.DeleteFunc(slices.Clone(voters), down)) < len(voters) {
		voters = p.systemVoters(key, most, down)
	}
	if voters == nil || mutant.On("a shard is born on dead regionals") {
		return p.SystemVoters(key, most)
	}
	if i := slices.IndexFunc(voters, func(id member.ID) bool { return p.health.Up(id) && !p.health.Full(id) }); i > 0 && p.health.Full(voters[0]) {
		voters[0], voters[i] = voters[i], voters[0]
	}
	return voters
}

// withPartners places a regional with those of like rank in other metros. All its system groups thus have the same voters,
// and their writes share frames and syncs however many regionals there are.
func (p *Planner) withPartners(first *node, most int, out func(member.ID) bool) (l layout) {
	const lastResort = 1e9
	regionals := p.atlas().regionals
	for next := first; next != nil; {
		l.add(next)
		next = cheapest(regionals, func(n *node) float64 {
			if !n.active || l.has(n) || l.size == most || out(n.id) && l.size >= 3 {
				return never
			} else if out(n.id) {
				return lastResort
			}
			return l.crowding(n, 1) + l.metroCrowding(n) + ranksApart(first, n) + draw(uint64(first.id), n.id)/1e4
		})
	}
	// The loss of one domain or metro is likelier than two faults, so five must bear it if three do.
	three := layout{voters: l.voters, size: min(l.size, 3)}
	sameDomain, sameMetro := func(a, b *node) bool { return a.domain == b.domain }, func(a, b *node) bool { return a.metro == b.metro }
	if l.size < maxVoters || l.mostAlike(sameDomain) || l.mostAlike(sameMetro) && !three.mostAlike(sameMetro) {
		return three
	}
	return l
}

// mostAlike reports whether a majority of the voters would fail together.
func (l *layout) mostAlike(alike func(a, b *node) bool) bool {
	return slices.ContainsFunc(l.nodes(), func(a *node) bool {
		return len(slices.DeleteFunc(slices.Clone(l.nodes()), func(b *node) bool { return !alike(a, b) })) > l.size/2
	})
}

// ranksApart may go round from the last to the first, or the regionals of middle rank would get more voters than the others.
func ranksApart(a, b *node) float64 {
	const tie = 1e-3
	direct := math.Abs(a.rank - b.rank)
	return min(direct, 1-direct+tie)
}

// Spread gives more voters, or voters in more metros, for a system group that this node owns, or nil if there are none to be had.
func (p *Planner) Spread(voters []member.ID, most int) []member.ID {
	a := p.atlas()
	if a.self == nil || a.self.edge || !a.self.active {
		return nil
	}
	wider := p.withPartners(a.self, most, noneOut)
	if wider.size == maxVoters && slices.ContainsFunc(wider.ids(), p.health.Lost) { // it needn't wait for that one
		wider = p.withPartners(a.self, most, p.health.Lost)
	}
	metros := func(ids []member.ID) (count int) {
		var seen []*node
		for _, id := range ids {
			if n := a.byID[id]; n != nil && !slices.ContainsFunc(seen, func(other *node) bool { return other.metro == n.metro }) {
				seen = append(seen, n)
			}
		}
		return len(seen)
	}
	if gain := cmp.Or(metros(wider.ids())-metros(voters), wider.size-max(len(voters), 3)); wider.size < 3 || gain <= 0 {
		return nil
	}
	return wider.ids()
}
