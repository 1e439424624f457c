// Package admin does a node's work for operators: it manages, lists, imports and recovers groups, deploys functions, and retires disks.
// It also keeps minted names, since lists and retirements rest on the same roll calls.
//
// All of it runs between the lanes' runs. It calls groups as any client would, and asks other nodes what no group can tell (query.go).
// Of this node's own replicas it sees only what Lanes gives.
package admin

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

// Node is what the Service is given.
type Node struct {
	Kind    member.Kind
	Policy  placement.Policy
	Mesh    *mesh.Mesh
	Catalog *catalog.Catalog
	Planner *placement.Planner
	Lanes   Lanes
	// FeedPolicies makes some for one use.
	FeedPolicies func() feed.Policies
}

// Service has the methods of a service.Node that are for operators.
type Service struct {
	kind         member.Kind
	policy       placement.Policy
	mesh         *mesh.Mesh
	catalog      *catalog.Catalog
	planner      *placement.Planner
	lanes        Lanes
	feedPolicies func() feed.Policies

	queries queries
	lapses  lapses
	vacancy vacancy
	gate    gate
	homes   homes

	tenureEnds map[member.ID]tenureEnd
	rootAwaits []string // see RootAwaits
}

// New starts to answer other nodes' queries. It doesn't use the Lanes yet.
func New(n Node) *Service {
	s := &Service{
		kind: n.Kind, policy: n.Policy, mesh: n.Mesh, catalog: n.Catalog, planner: n.Planner, lanes: n.Lanes, feedPolicies: n.FeedPolicies,
		lapses:     lapses{bearing: map[state.Group]bool{}, tidyDue: true},
		gate:       gate{claims: map[member.ID]*claim{}},
		tenureEnds: map[member.ID]tenureEnd{},
	}
	s.startQueries()
	return s
}

// TickAdmin does the timed work. Like all these methods, it becomes one of the node that embeds the Service.
func (s *Service) TickAdmin(now time.Duration) {
	s.tickQueries(now)
	s.tidyBirthplaces(now)
	s.tickVacancy(now)
}

// DiskLeaves hears of the loss or the drain of any disk.
func (s *Service) DiskLeaves() { s.lapses.tidyDue, s.lapses.routine, s.lapses.tidyAt = true, false, 0 }

func (s *Service) newRequestID() state.RequestID {
	return state.NewRequestID(s.mesh.Time.Now().UnixMilli(), s.mesh.Rand)
}
