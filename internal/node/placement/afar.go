package placement

import "tagalong/internal/member"

// BirthAt gives the first voters of a group that a given node is to own, busy or not. Unlike a move, it has no voter here to keep.
func (p *Planner) BirthAt(owner member.ID) []member.ID {
	n := p.atlas().byID[owner]
	if n == nil || !n.active {
		return nil
	}
	s := search{Planner: p, demand: demandAt(n)}
	for _, s.desperate = range []bool{false, true} {
		if l := s.around(n); l.size > 0 {
			return l.ids()
		}
	}
	return nil
}
