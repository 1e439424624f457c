package node

import (
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// Approach implements service.Node.
func (n *Node) Approach(group call.Group, text string, caller call.Caller) {
	if n.router.InFlight() >= n.config.inFlight()/2 || n.intake.Overloaded() {
		return
	}
	if group.Function == "" {
		n.summon(group.Name, caller)
		return
	}
	token, _, err := n.tokens.ParseCall(text)
	d := n.catalog.Current(group.Function)
	if err != nil || d == nil || invoke.CheckName(group) != nil {
		return
	}
	// Only those who may call a group have a say in where it is.
	name := state.GroupOf(group)
	if !d.Manifest.Opens(caller, group.Name) || n.copies.Approached(name, token.Past) {
		return
	}
	n.rooms.Send(&route.Call{Group: name, Op: route.Approach, Lazy: true}, route.Options{Route: token.Route}, func(a *route.Answer) {
		if a.Err == nil {
			n.copies.Consider(name, a, true)
		}
	})
}

// summon draws all the groups that are named for a player. A player speaks only for itself.
func (n *Node) summon(player string, caller call.Caller) {
	if caller.Kind == call.Player {
		player = caller.ID
	}
	if player != "" && !strings.Contains(player, "/") {
		n.locator.Summon(player, n.mesh.Self, caller)
	}
}

func (p places) Owner(group state.Group) member.ID { return p.planner.StandIn(p.locator.Owner(group)) }

func (p places) Far(group state.Group, route session.Route) bool {
	return p.planner.Far(route.Owner, route.Seats, p.catalog.Deadline(group.Public().Function))
}

// A full table has a slot for 5,000 groups and players for each MiB of the budget.
func (c *Config) locatorBytes() int64 { return int64(c.mebibytes()) << 20 / 50 }
