// Package parts holds the parts of a node that all work on its groups needs.
package parts

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/session"
)

// Node is embedded by each of package groups and the packages below it.
type Node struct {
	shared.View

	Table   *core.Table
	Router  *route.Router
	Catalog *catalog.View
	Invoker *invoke.Invoker
	Planner *placement.Planner
	Errands *errands.Queue

	Wait time.Duration // of work for the processor, at the last tick

	Counters service.Counters // those that only work on groups knows
}

// MaxChanges bounds the changes of voters that are under way on one node.
const MaxChanges = 256

// Throttled scales background work down as nodes grow late, so that it never turns a busy moment into an outage.
// It gives this lane's part.
func (n *Node) Throttled(amount int) int { return n.Part(n.throttled(amount)) }

func (n *Node) throttled(amount int) int {
	const tolerated = 20 * time.Millisecond
	if n.Router.Overloaded && !n.Links.Pressed() {
		amount /= 16
	}
	return max(amount*int(tolerated)/int(max(n.Health.Slack(), tolerated)), 4)
}

// Crowded reports whether no more changes of voters should begin.
func (n *Node) Crowded() bool { return n.Table.Changes() >= n.throttled(MaxChanges) }

// Down is false of no node at all.
func (n *Node) Down(node member.ID) bool { return node != 0 && !n.Health.Up(node) }

// VersionOf is the latest version of a group's function that this node knows, or zero. For an endpoint it is that of the settings.
func (n *Node) VersionOf(name state.Group) uint64 {
	if name.Endpoint() {
		return n.Catalog.EndpointsVersion()
	}
	if d := n.Catalog.Current(name.Public().Function); d != nil {
		return d.Version
	}
	return 0
}

// RouteOf says how to reach a replica's group.
func RouteOf(r *core.Replica) session.Route {
	owner := r.Leader().Owner
	// A call that got ahead of the handoff would be sent back here, and then after it.
	if r.Owns() || r.Parting() {
		owner = r.ID.Node
	}
	return session.Route{Epoch: r.Header.Epoch, Owner: owner, Voters: state.Nodes(r.Header.Config.AllVoters())}
}
