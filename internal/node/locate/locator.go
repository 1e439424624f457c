// Package locate finds a group, or all the groups of a player, without leaving the edges.
//
// Every node holds a lossy table of the owners in its borough (table.go), which is its metro unless that is very large. Owners report to a regional,
// which tells the borough's other regionals, and each edge follows the log of one of them (log.go). All of it is in memory, and only ever a hint.
package locate

import (
	"strings"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// Map says which nodes to turn to.
type Map interface {
	// Borough numbers this node's within its metro.
	Borough() int
	// BoroughRegionals lists the others in this node's borough, in an order of its own.
	BoroughRegionals() []member.ID
	// ForeignRegionals gives one that is up in each other borough of the nearest metros.
	ForeignRegionals() []member.ID
	// StandIn gives a node itself or, while it is down, the successor of most of its groups.
	StandIn(member.ID) member.ID
}

// Locator is one node's table, and its part in keeping the others'.
type Locator struct {
	*turn.Turns
	Self   member.ID
	Links  *frames.Links
	Health *liveness.Detector
	Guard  *rollback.Guard

	// OnSummons draws a player's groups that have voters here, and reports whether there are any.
	OnSummons func(*Summons) bool

	regionals  Map
	table      table
	unreported sightings
	batchAt    time.Duration
	borough    int
	follower
	log
}

// New makes a locator whose table takes at most about so many bytes.
func New(m *mesh.Mesh, regionals Map, bytes int64) *Locator {
	l := &Locator{
		Turns: m.Turns, Self: m.Self, Links: m.Links, Health: m.Health, Guard: m.Guard,
		regionals: regionals, table: newTable(bytes),
	}
	frames.Handle(m.Links.Inbox, l.onReport)
	frames.Handle(m.Links.Inbox, l.onAsk)
	frames.Handle(m.Links.Inbox, l.onNews)
	frames.Handle(m.Links.Inbox, l.onSummons)
	return l
}

// Player gives the ID of the player that a group is named for, if it is: its name up to any slash.
func Player(group state.Group) string {
	player, _, _ := strings.Cut(group.Public().Name, "/")
	return player
}

// Announce tells the borough, soon, that this node owns a group, which may be a player's.
func (l *Locator) Announce(group state.Group, personal bool) {
	if len(l.unreported) >= mostUnreported {
		return
	}
	if l.unreported = l.unreported.add(groupKey(string(group)), l.Self); personal {
		l.unreported = l.unreported.add(playerKey(Player(group)), l.Self)
	}
}
