// Package node assembles one Tagalong node from its parts. It is deterministic: all that it knows of the world comes through an env.Env.
//
// All work for groups is in package lane. This one holds what lanes share, the turn that runs them (turn.go), and the work of operators.
package node

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/lane"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// Node is one run of one node. It is used only within turns.
type Node struct {
	config  Config
	mesh    *mesh.Mesh
	planner *placement.Planner
	lane    *lane.Lane
	locator *locate.Locator
	catalog *catalog.Catalog
	queries queries
	lapses  lapses
	vacancy vacancy

	homes          homes
	changedMembers []member.Member // since the last tick
	calls          uint64
	startedAt      time.Duration
	condemned      bool

	clocksJumped, acceptingClocks bool

	aroundLane func(run func()) // see WatchLane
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
	view := m.NewView()
	m.MaxUnsynced = config.unsyncedBytes()
	m.Health.Geography = n.planner
	m.Guard.OnOldDisk = func(reason string) {
		view.Guard.Condemn(reason)
		n.condemn(reason)
	}
	m.Health.Regional, m.Health.Cold, n.startedAt = config.Self.Kind == member.Regional, !m.Fresh, m.Now()
	send := func(c *route.Call, options route.Options, done func(*route.Answer)) { n.lane.Send(c, options, done) }
	var err error
	if n.catalog, err = catalog.Open(m, send, config.Self, config.Seeds); err != nil {
		return nil, err
	}
	n.catalog.OnMember, n.catalog.OnBirthplace, n.catalog.OnBarred = n.onMember, n.acquaint, n.sendClientsAway
	n.planner.SetMembers(n.catalog.Members())
	n.locator = locate.New(m, n.planner, config.locatorBytes())
	prefetcher, _ := e.Disk.(env.Prefetcher)
	n.openLane(view, prefetcher)
	n.startQueries()
	n.lapses = lapses{bearing: map[state.Group]bool{}, tidyDue: true}
	if !n.condemned { // its seats may be unreadable
		n.lane.Table.RenewPromises()
	}
	return n, nil
}

// openLane also says where the shared parts call into the lane, which they do between its runs.
func (n *Node) openLane(view shared.View, prefetcher env.Prefetcher) {
	l := lane.New(lane.Node{
		View: view, Catalog: n.catalog.NewView(view.Agenda), Locator: n.locator.NewView(view.Agenda),
		Planner: n.planner, Places: places{n}, Prefetcher: prefetcher,
		Natives: map[string]invoke.Native{
			directory.Root.Public().Function: n.catalog.RootFunction(), directory.ShardFunction: directory.Admit(n.catalog.Admit).Run, blobFunction: runBlob,
			feed.Function: feed.Kept.Run,
		},
	}, n.config.laneLimits())
	m := n.mesh
	n.lane, l.Links.Overtaken = l, n.Deliver
	m.Health.OnVerdict, m.Links.OnGap, n.locator.OnSummons = l.OnVerdict, l.Router.OnGap, l.Groups.Moves.OnSummons
	m.Guard.OnClaims, m.Guard.Pledges, m.BeforeSync = l.Table.OnClaims, l.Table.PledgesOn, append(m.BeforeSync, l.Table.StoreFlights)
	m.Merge(&l.View)
}

// Found writes a new cluster's root group on an empty disk. It is an explicit step, so that a node that has lost its disk can never found a second.
func Found(config Config, e env.Env) {
	e.Disk = unsynced{e.Disk}
	n, err := New(config, e)
	if err != nil {
		panic("founding on a disk that isn't empty: " + err.Error())
	}
	n.catalog.Found()
	seat := state.SeatID{Node: n.mesh.Self, Incarnation: n.mesh.Guard.Incarnation}
	n.lane.Table.Birth(directory.Root, state.Header{Level: call.Strict, Config: state.Config{Number: 1, Seats: []state.SeatID{seat}}})
	n.lane.Table.Flush()
	n.lane.Table.Store.Save()
	n.mesh.Merge(&n.lane.View)
	n.mesh.Sync()
}

// unsynced leaves the sync to Found's caller.
type unsynced struct{ env.Disk }

func (unsynced) Sync(func()) {}

func (n *Node) onMember(was, is *member.Member) {
	if n.changedMembers = append(n.changedMembers, *is); is.Kind == member.Regional {
		n.lane.Groups.Repairs.RegionalJoined()
	}
	changed := was == nil || was.Incarnation != is.Incarnation || was.Revision != is.Revision || was.Standing != is.Standing
	if changed && (is.Incarnation > 1 || is.Standing != member.Active || is.Revision > 0) {
		n.lapses.diskLeaves()
		n.lane.Groups.Repairs.DisksLeft(was, is)
	}
	switch {
	case n.lane.Table.Store.Seats == 0 || mutant.On("majority stays in its domain"):
	case changed && is.Standing == member.Active && n.bringsDomain(is), was != nil && (was.Domain != is.Domain || was.Metro != is.Metro):
		n.lane.Groups.Repairs.CheckDomains()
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

// places turns the planner's choices into seats.
type places struct{ *Node }

func (p places) seats(nodes []member.ID) (seats []state.SeatID) {
	for _, node := range nodes {
		seats = append(seats, state.SeatID{Node: node, Incarnation: p.catalog.Member(node).Incarnation, Serial: state.BirthSerial})
	}
	return seats
}

func (p places) FirstSeats(group state.Group) []state.SeatID {
	if group.System() {
		return p.seats(p.planner.SystemBirth(directory.Hash(group)))
	}
	return p.seats(p.planner.BirthFor(p.catalog.Deadline(group.Public().Function)))
}

func (p places) Guess(group state.Group) []member.ID {
	if group != directory.Root {
		return p.planner.SystemSeats(directory.Hash(group))
	}
	var nodes []member.ID
	for _, seed := range p.config.Seeds {
		nodes = append(nodes, member.IDOf(seed.Name))
	}
	for _, m := range p.catalog.Members() {
		if m.Kind == member.Regional && !slices.Contains(nodes, m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

func (p places) SeatsForLoad() []state.SeatID { return p.seatsForLoad() }
func (p places) MetroRegionals() []member.ID  { return p.planner.MetroRegionals() }

func (p places) KeepsCopies() bool       { return p.planner.KeepsCopies() }
func (p places) Buddies() []state.SeatID { return p.seats(p.planner.Buddies()) }
