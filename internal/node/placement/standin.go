package placement

import (
	"cmp"

	"tagalong/internal/member"
)

// StandIn gives a node itself or, while it is down, its standby, which is the successor of most of its groups.
func (p *Planner) StandIn(id member.ID) member.ID {
	if id == 0 || id == p.selfID || p.health.Up(id) {
		return id
	}
	return cmp.Or(p.Standby(id), id)
}

// Standby gives the edge that an edge's clients turn to, or zero.
func (p *Planner) Standby(id member.ID) member.ID {
	a := p.atlas()
	if n := a.byID[id]; n != nil && n.edge && a.standbyOf(n) != nil {
		return a.standbyOf(n).id
	}
	return 0
}
