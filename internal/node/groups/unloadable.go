package groups

import (
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// leaveIfUnloadable hands a group to another voter if this node can't load its code, as when its disk is full.
// A voter takes a group only once it has the code. One that can't load it either lets the change lapse, so they are asked in turn.
func (s *Server) leaveIfUnloadable(g *group) {
	if !s.invoker.CannotLoad(g.Group, &g.Header) || !g.Owns() || g.Reseating() || s.crowded() {
		return
	}
	voters := state.Nodes(g.Header.Config.Seats)
	for range voters {
		place := int(g.heirsAsked) % len(voters)
		if g.heirsAsked++; voters[place] != s.Self && s.Health.Steady(voters[place]) {
			s.handTo(g, place, placement.ReasonShed, func() {})
			return
		}
	}
}
