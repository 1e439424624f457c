package moves

import (
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// LeaveIfUnloadable hands a group to another voter if this node can't load its code, as when its disk is full.
// A voter takes a group only once it has the code. One that can't load it either lets the change lapse, so they are asked in turn.
func (mv *Mover) LeaveIfUnloadable(g *Group) {
	if !mv.Invoker.CannotLoad(g.Group, &g.Header, g.Keys()) || !g.Owns() || g.Reconfiguring() || mv.Crowded() {
		return
	}
	voters := state.Nodes(g.Header.Config.Voters)
	for range voters {
		place := int(g.heirsAsked) % len(voters)
		if g.heirsAsked++; voters[place] != mv.Self && mv.Health.Steady(voters[place]) {
			mv.HandTo(g.Replica, place, placement.ReasonShed, func() {})
			return
		}
	}
}
