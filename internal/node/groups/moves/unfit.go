package moves

import (
	"time"

	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// An owner that is up keeps its groups. So one that can't run their calls must give them away by itself.

const (
	disputedReason = "its owner's time is disputed"
	disputedStay   = time.Second // at least, since every voter's time may be
)

// LeaveIfUnloadable hands a group to another voter if this node can't load its code, as when its disk is full.
func (mv *Mover) LeaveIfUnloadable(g *Group) {
	if mv.Invoker.CannotLoad(g.Group, &g.Header, g.Keys()) {
		mv.leave(g, placement.ReasonShed)
	}
}

// LeaveIfDisputed hands a group that needs the time to another voter if this node's differs from the others', as when it stands still.
// Other doubts end in a moment, or are every node's.
func (mv *Mover) LeaveIfDisputed(g *Group) {
	justCame := g.cameFrom != 0 && mv.Now()-g.cameAt < disputedStay
	if mv.Time.Doubt() != clustertime.Disputed || justCame || mutant.On("a node whose time is disputed keeps its groups") {
		return
	}
	g.Pin(mv.Now()) // or the planner would send it straight back to its callers
	mv.leave(g, disputedReason)
}

// leave asks the other voters in turn, since some may be no fitter. One that lacks the code lets the change lapse.
func (mv *Mover) leave(g *Group, reason string) {
	if !g.Owns() || g.Reconfiguring() || mv.Crowded() {
		return
	}
	voters := state.Nodes(g.Header.Config.Voters)
	for range voters {
		place := int(g.heirsAsked) % len(voters)
		if g.heirsAsked++; voters[place] != mv.Self && mv.Health.Steady(voters[place]) {
			mv.HandTo(g.Replica, place, reason, func() {})
			return
		}
	}
}
