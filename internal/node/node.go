// Package node assembles one Tagalong node from its parts. It is deterministic: all that it knows of the world comes through an env.Env.
//
// All work for groups is in package lane. Operators' work is in package admin. This one holds what they share, and the turn that runs them (turn.go).
package node

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/admin"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// Node is one run of one node. It is used only within turns.
type Node struct {
	*admin.Service

	config  Config
	mesh    *mesh.Mesh
	planner *placement.Planner
	lanes   []*lane.Lane
	views   []*shared.View // theirs
	ran     []*shared.View // of those that the last run didn't pass by
	locator *locate.Locator
	catalog *catalog.Catalog

	laneTurns []*laneTurn
	threaded  bool
	parks     uint64 // as of the last turn's end

	changedMembers   []member.Member // since the last tick
	plans            bool            // the planner has had the members, and this node among them
	calls, runs      uint64
	startedAt        time.Duration
	unannouncedBytes int // of this turn's frames
	condemned        bool
	seekingNews      bool

	clocksJumped, acceptingClocks bool

	aroundLane func(detached bool, run func()) // see WatchLane
}

var _ service.Node = (*Node)(nil)

// New starts a node on its disk. One with an empty disk joins through its seeds.
func New(config Config, e env.Env) (*Node, error) {
	config.Self.Versions = cmp.Or(config.Self.Versions, version.Supported())
	if err := catalog.CheckFormat(e.Disk, config.Self.Versions); err != nil {
		return nil, err
	}
	m := mesh.New(turn.New(e), config.Self.Name)
	n := &Node{config: config, mesh: m, planner: placement.NewPlanner(config.Policy, m.Self, mesh.Network{Links: m.Links, Detector: m.Health})}
	for range m.Lanes {
		n.views = append(n.views, new(m.NewView()))
	}
	m.MaxUnsynced = config.unsyncedBytes()
	m.Health.Geography, m.Time.Geography, m.Guard.OldDisks = n.planner, n.planner, oldDisks{n}
	m.Guard.OnOldDisk = func(reason string) {
		n.Park()
		for _, view := range n.views {
			view.Guard.Condemn(reason)
		}
		n.condemn(reason)
	}
	m.Health.Regional, m.Health.Cold, n.startedAt = config.Self.Kind == member.Regional, !m.Fresh, m.Now()
	m.Time.Regional = m.Health.Regional
	if !m.Fresh {
		m.Health.AwaitNews()
	}
	if config.TimeByUptime != nil {
		m.Time.JudgeClock(config.TimeByUptime(), config.Uptime)
	}
	var err error
	if n.catalog, err = catalog.Open(m, n.send, config.Self, config.Seeds); err != nil {
		return nil, err
	}
	n.Service = admin.New(admin.Node{
		Kind: config.Self.Kind, Policy: config.Policy, Mesh: m, Catalog: n.catalog, Planner: n.planner, Lanes: adminLanes{n}, FeedPolicies: n.feedPolicies,
	})
	n.catalog.OnMember, n.catalog.OnBirthplace, n.catalog.OnBarred = n.onMember, n.Acquaint, n.sendClientsAway
	n.catalog.Claim = n.Claim
	n.planner.SetMembers(n.catalog.Members())
	n.locator = locate.New(m, n.planner, config.locatorBytes())
	n.openLanes(e)
	for _, l := range n.lanes {
		if !n.condemned { // its voters may be unreadable
			l.Table.RenewPromises()
		}
	}
	return n, nil
}

// Found writes a new cluster's root group on an empty disk. It is an explicit step, so that a node that has lost its disk can never found a second.
func Found(config Config, e env.Env) {
	e.Disk, e.Threads = unsynced{e.Disk}, nil
	n, err := New(config, e)
	if err != nil {
		panic("founding on a disk that isn't empty: " + err.Error())
	}
	n.catalog.Found()
	voter := state.VoterID{Node: n.mesh.Self, Incarnation: n.mesh.Guard.Incarnation}
	table := n.laneOf(directory.Root).Table
	table.Birth(directory.Root, state.Header{Level: call.Strict, Config: state.Config{Number: 1, Voters: []state.VoterID{voter}}})
	table.Flush()
	table.Store.Save()
	n.mesh.Merge(n.views...)
	n.mesh.Sync()
}

// unsynced leaves the sync to Found's caller.
type unsynced struct{ env.Disk }

func (unsynced) Sync(func()) {}

func (n *Node) onMember(was, is *member.Member) {
	if n.changedMembers = append(n.changedMembers, *is); is.Kind == member.Regional {
		n.tellRepairers((*repair.Repairer).RegionalJoined)
	}
	changed := was == nil || was.Incarnation != is.Incarnation || was.Revision != is.Revision || was.Standing != is.Standing
	if changed && (is.Incarnation > 1 || is.Standing != member.Active || is.Revision > 0) {
		n.DiskLeaves()
		n.tellRepairers(func(rp *repair.Repairer) { rp.DisksLeft(was, is) })
	}
	switch {
	case n.census().Voters == 0 || mutant.On("majority stays in its domain"):
	case (was == nil || was.Standing != member.Active) && is.Standing == member.Active && n.bringsDomain(is),
		was != nil && (was.Kind != is.Kind || was.Domain != is.Domain || was.Metro != is.Metro):
		n.tellRepairers((*repair.Repairer).CheckDomains)
	}
}

func (n *Node) tellRepairers(news func(*repair.Repairer)) {
	for _, l := range n.allLanes() {
		news(l.Groups.Repairs)
	}
}

// bringsDomain reports whether a member adds a domain to those of its kind and metro, which were fewer than a group may use.
func (n *Node) bringsDomain(is *member.Member) bool {
	const enough = 5
	domains := map[string]bool{}
	for _, m := range n.catalog.Members() {
		if m.ID != is.ID && m.Standing == member.Active && m.Kind == is.Kind && m.Metro == is.Metro {
			if domains[cmp.Or(m.Domain, "\x00"+m.Name)] = true; domains[is.Domain] || len(domains) == enough {
				return false
			}
		}
	}
	return true
}

func (n *Node) condemn(reason string) {
	if !n.condemned {
		n.condemned = true
		n.mesh.Host.Condemn(reason)
	}
}
