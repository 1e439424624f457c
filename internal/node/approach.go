package node

import (
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// Approach implements service.Node.
func (n *Node) Approach(group call.Group, text string, caller call.Caller) {
	n.mesh.Health.NoteCaller(caller.Player())
	n.tell(n.entryFor(group), func(l *lane.Lane) {
		switch {
		case l.Busy():
		case group.Function == "":
			l.AtHub(func() { n.summon(group.Name, caller) })
		default:
			l.Approach(group, text, caller)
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

func (p places) Seen(group state.Group) member.ID {
	if owner := p.locator.Owner(group); p.lane().Links.Name(owner) != "" {
		return owner
	}
	return 0
}

func (p places) Owner(group state.Group) member.ID { return p.planner().StandIn(p.Seen(group)) }

func (p places) Far(group state.Group, route session.Route) bool {
	return p.planner().Far(route.Owner, route.Voters, p.catalog.Deadline(group.Public().Function))
}

// A full table has a slot for 8,000 groups and players for each MiB of the budget.
func (c *Config) locatorBytes() int64 { return int64(c.mebibytes()) << 20 / 32 }
