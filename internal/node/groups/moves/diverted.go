package moves

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Groups follow the clients that a slow edge diverts (liveness/divert.go), and come back with them. The planner would leave them,
// since the hop is short: it is the slow node that their calls must avoid.
const (
	divertedReason = "diverted"
	divertedStay   = 5 * time.Second
)

func followsCallers(g *Group, c *route.Call) bool {
	return c.Op == route.Invoke && !g.Group.System() && g.Header.Config.Has(g.ID)
}

// Relieves reports whether a call should take its group from an owner that is up. A bid needs nothing of the slow node, as a handoff would.
func (mv *Mover) Relieves(g *Group, c *route.Call, owner member.ID) bool {
	wanted := mv.Health.Diverting(owner) && (g.Header.Level == call.Strict || mv.Health.Shunned(owner))
	firstTry := c.Entry == mv.Self && c.Path&call.Failover == 0
	return wanted && firstTry && followsCallers(g, c) && !g.Unsettled() && !mv.Health.Regional() &&
		mv.Time.Now().Sub(time.UnixMilli(g.Header.TakenAt.UnixMilli())) > divertedStay // or callers at two entries could pull it to and fro
}

// followDiverted hands a group back to the voter that it left while that diverted, or a shared one away from this node if all its clients have left.
func (mv *Mover) followDiverted(g *Group, c *route.Call) {
	// Any other group whose caller flickers between two cells is left to the planner, which has brakes for that.
	left := c.Entry == g.Header.TakenFrom || c.Entry == g.cameFrom && g.cameDiverted
	back := left && c.Entry != mv.Self && c.Entry == g.lastEntry && g.Header.Level == call.Strict && mv.Health.DivertedLately(c.Entry) && mv.worthReturning(g)
	leaving := c.Entry != mv.Self && g.Header.Level != call.Strict && mv.Health.Shunned(mv.Self)
	if !back && !leaving || !followsCallers(g, c) || !mv.mayHandOff(g) {
		return
	}
	voters := state.Nodes(g.Header.Config.Voters)
	to := slices.IndexFunc(voters, func(node member.ID) bool {
		return (leaving || node == c.Entry) && node != mv.Self && mv.Health.Steady(node) && !mv.Health.Full(node) && mv.Health.Timely(node)
	})
	if to >= 0 && mv.Planner.AllowHandoff(&g.tally, mv.Now()) {
		voters[0], voters[to] = voters[to], voters[0]
		g.planAt = mv.Now() + time.Second
		g.Reconfigure(voters, divertedReason, false, func(bool) {})
	}
}

func (mv *Mover) mayHandOff(g *Group) bool {
	stayed := mv.Now() >= g.planAt && (g.cameFrom == 0 || mv.Now()-g.cameAt >= divertedStay)
	return stayed && g.Owns() && !g.Reconfiguring() && !mv.Crowded() && len(DeadVoters(g.Replica)) == 0
}
