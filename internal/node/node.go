// Package node assembles one Tagalong node from its parts. It is deterministic: all that it knows of the world comes through an env.Env.
//
// A call enters in call.go. A copy may answer it (package copies); otherwise package route takes it to the group's owner,
// where package groups runs it and package core commits it.
package node

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups"
	"tagalong/internal/node/index"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/mesh"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/reuse"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/version"
)

// Node is one run of one node. It is used only within turns.
type Node struct {
	config  Config
	mesh    *mesh.Mesh
	planner *placement.Planner
	router  *route.Router
	locator *locate.Locator
	catalog *catalog.Catalog
	invoker *invoke.Invoker
	table   *core.Table
	groups  *groups.Server
	copies  *copies.Keeper
	intake  *intake.Queue
	door    *door
	places  intake.Pool // for clients' calls in flight, but for watches
	queries queries
	lapses  lapses
	vacancy vacancy
	tokens  session.Codec
	trips   reuse.Stack[trip]
	rooms   route.Rooms // for approaches

	audiences      audiences
	homes          homes
	membersChanged bool
	detour         time.Duration // as of the last tick
	calls          uint64
	startedAt      time.Duration
	condemned      bool

	clocksJumped, acceptingClocks bool
}

var _ service.Node = (*Node)(nil)

// New starts a node on its disk. One with an empty disk joins through its seeds.
func New(config Config, e env.Env) (*Node, error) {
	config.Self.Versions = cmp.Or(config.Self.Versions, version.Supported())
	if err := catalog.CheckFormat(e.Disk, config.Self.Versions); err != nil {
		return nil, err
	}
	m := mesh.New(turn.New(e), config.Self.Name)
	n := &Node{config: config, mesh: m, planner: placement.NewPlanner(config.Policy, m.Self, mesh.Network{Links: m.Links, Detector: m.Health}), router: route.New(m, config.routes())}
	m.MaxUnsynced = config.unsyncedBytes()
	m.Health.Geography, m.Health.OnVerdict, m.Guard.OnOldDisk = n.planner, n.onVerdict, n.condemn
	m.Health.Regional, m.Health.Cold, n.startedAt = config.Self.Kind == member.Regional, !m.Fresh, m.Now()
	var err error
	if n.catalog, err = catalog.Open(n.router, config.Self, config.Seeds); err != nil {
		return nil, err
	}
	n.catalog.OnMember, n.catalog.OnBirthplace, n.catalog.OnBarred = n.onMember, n.acquaint, n.sendClientsAway
	n.planner.SetMembers(n.catalog.Members())
	n.invoker = &invoke.Invoker{Catalog: n.catalog, Natives: map[string]invoke.Native{
		directory.Root.Public().Function: n.catalog.RunRoot, directory.ShardFunction: directory.Admit(n.catalog.Admit).Run, blobFunction: runBlob,
	}}
	n.table = core.NewTable(m, config.residentBytes())
	n.invoker.Indexes = index.New(n.table.Store, cmp.Or(config.LeastIndexed, index.UsualLeastKeys), config.indexBytes())
	n.table.Prefetcher, _ = e.Disk.(env.Prefetcher)
	n.locator = locate.New(m, n.planner, config.locatorBytes())
	n.groups = groups.New(n.table, n.router, n.invoker, n.planner, n.locator, config.waitingBytes())
	n.groups.Repairs.AskStranded = places{n}.Stranded
	n.copies = copies.New(n.router, n.table.Store, n.invoker, places{n}, copies.Limits{Copies: config.copies(), SpoolBytes: config.spoolBytes()})
	n.table.Copies, n.router.Places, n.rooms.Router = n.copies, places{n}, n.router
	n.openDoor()
	n.startQueries()
	n.lapses = lapses{bearing: map[state.Group]bool{}, tidyDue: true}
	if !n.condemned { // its seats may be unreadable
		n.table.RenewPromises()
	}
	return n, nil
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
	n.table.Birth(directory.Root, state.Header{Level: call.Strict, Config: state.Config{Number: 1, Seats: []state.SeatID{seat}}})
	n.table.Flush()
	n.table.Store.Save()
	n.mesh.Sync()
}

// unsynced leaves the sync to Found's caller.
type unsynced struct{ env.Disk }

func (unsynced) Sync(func()) {}

// Receive handles a frame from an authenticated peer, and keeps it.
func (n *Node) Receive(from string, frame []byte) {
	if !n.condemned {
		n.mesh.Arrive()
		n.mesh.Links.Receive(from, frame)
	}
}

// EndTurn finishes the turn's work, and says when the node next needs one.
func (n *Node) EndTurn() (wakeAt time.Duration) {
	n.mesh.Arrive()
	defer n.mesh.Arrive()
	now := n.mesh.Now()
	if n.condemned {
		return now + time.Hour
	}
	n.settle()
	if now >= n.nextTick() {
		n.tick(now)
	}
	verdictAt := n.mesh.Health.Judge()
	n.table.Hedge()
	n.copies.Hedge()
	sweeping, checking, resuming := n.groups.Sweep(), n.table.Check(), n.router.Resume()
	n.settle()
	if n.table.OverBudget() {
		n.table.Evict()
	}
	n.table.Store.Save()
	n.mesh.Guard.Save()
	n.mesh.Sync()
	if n.intake.EndTurn() || sweeping || checking || resuming {
		return now
	}
	wakeAt = n.nextTick() + n.mesh.Pace // by when a paced node has probably had a turn anyway
	for _, at := range [...]time.Duration{verdictAt, n.mesh.SyncAt(), n.mesh.Links.FlushAt()} {
		if at != 0 {
			wakeAt = min(wakeAt, at)
		}
	}
	return wakeAt
}

func (n *Node) nextTick() time.Duration {
	return n.mesh.Health.NextTick(n.calls + n.invoker.Runs - n.invoker.NativeRuns)
}

// settle runs the turn's deferred work until none is left. Frames leave last, so that they carry as much as they can.
func (n *Node) settle() {
	for {
		for n.mesh.Drain() || !n.condemned && n.intake.Serve() || n.table.Flush() {
		}
		if n.condemned {
			return
		}
		if n.mesh.Links.Flush(); !n.mesh.Drain() {
			return
		}
	}
}

func (n *Node) tick(now time.Duration) {
	if n.membersChanged {
		n.membersChanged = false
		n.planner.SetMembers(n.catalog.Members())
	}
	n.planner.SetConditions(n.catalog.Conditions())
	n.mesh.Health.Allowance = n.catalog.LeastAllowance()
	n.detour = n.mesh.Health.Detour()
	n.feelPressure(now)
	n.warmUp(now)
	n.tickTime()
	n.table.Tick()
	n.catalog.Tick()
	n.tickAudiences()
	n.router.Tick()
	n.locator.Tick()
	n.groups.Tick()
	n.copies.Tick()
	n.invoker.Indexes.Tick(now)
	n.tickQueries(now)
	n.tidyBirthplaces(now)
	n.tickVacancy(now)
	n.mesh.Tick()
}

func (n *Node) onVerdict(peer member.ID, up bool) {
	if up {
		n.groups.OnUp(peer)
		return
	}
	n.router.OnDown(peer)
	n.groups.OnDown(peer)
}

func (n *Node) onMember(was, is *member.Member) {
	if n.membersChanged = true; is.Kind == member.Regional {
		n.groups.Repairs.RegionalJoined()
	}
	changed := was == nil || was.Incarnation != is.Incarnation || was.Revision != is.Revision || was.Standing != is.Standing
	switch {
	case changed && (is.Incarnation > 1 || is.Standing != member.Active):
		n.lapses.diskLeaves()
		n.groups.Repairs.Repair()
	case n.table.Store.Seats == 0 || mutant.On("majority stays in its domain"):
	case changed && n.bringsDomain(is), was != nil && (was.Domain != is.Domain || was.Metro != is.Metro):
		n.groups.Repairs.CheckDomains()
	}
}

// bringsDomain reports whether a member is the only one of its kind and metro that can take seats in its domain.
func (n *Node) bringsDomain(is *member.Member) bool {
	return is.Domain == "" || !slices.ContainsFunc(n.catalog.Members(), func(m member.Member) bool {
		return m.ID != is.ID && m.Standing == member.Active && m.Domain == is.Domain && m.Kind == is.Kind && m.Metro == is.Metro
	})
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

func (p places) MetroRegionals() []member.ID { return p.planner.MetroRegionals() }

func (p places) KeepsCopies() bool       { return p.planner.KeepsCopies() }
func (p places) Buddies() []state.SeatID { return p.seats(p.planner.Buddies()) }
