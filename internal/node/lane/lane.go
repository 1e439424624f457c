// Package lane holds all of a node's work for its groups: as their entry, their owner, a voter or a copy.
//
// A call enters in arrival.go. A copy may answer it (package copies); otherwise package route takes it to the group's owner,
// where package groups runs it and package core commits it.
//
// A node has one or more lanes, and each has the groups of some buckets. A lane only reads what the node shares, through views, and what it
// would change waits in them as its output. A quiet node runs its lanes within its own turns, in Settle, Tick, Attend and EndTurn. A busy one
// detaches each for one turn at a time, on another thread (detach.go). While a lane is parked, the rest of the node, its hub, may call any of its parts.
package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/index"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/leftover"
	"tagalong/internal/node/locate"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/reuse"
	"tagalong/internal/node/route"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// Places answers a lane's questions about where groups are, or should be. It is called while the lane runs.
type Places interface {
	route.Places
	copies.Places
	// VotersForLoad gives the first voters of a group that is loaded in bulk, or nil for the usual.
	VotersForLoad() []state.VoterID
	// Stranded finds out whether a group can never have a quorum again.
	Stranded(group state.Group, done func(stranded bool))
}

// Node is all that a lane is given of its node.
type Node struct {
	shared.View
	Catalog    *catalog.View
	Locator    *locate.View
	Planner    *placement.Planner
	Places     Places
	Feeds      feed.Policies
	Natives    map[string]invoke.Native
	Prefetcher env.Prefetcher // may be nil
}

// Limits are those of all lanes together.
type Limits struct {
	Routes, InFlight, LeastIndexed int
	IntakeBytes, WaitingBytes      int
	ResidentBytes, IndexBytes      int64
	Copies                         copies.Limits
}

// Lane is used only within turns.
type Lane struct {
	shared.View
	Intake    *intake.Queue
	Router    *route.Router
	Copies    *copies.Keeper
	Leftovers *leftover.Logs
	Groups    *groups.Server
	Invoker   *invoke.Invoker
	Table     *core.Table

	catalog    *catalog.View
	where      Places
	door       *door
	places     intake.Pool // for clients' calls in flight, but for watches
	audiences  audiences
	tokens     session.Codec
	trips      reuse.Stack[trip]
	rooms      route.Rooms // for approaches
	nearby     nearby
	runsTold   uint64
	unfinished bool // calls or chores are left for the next turn
	detachment
}

// New opens a lane's groups.
func New(n Node, limits Limits) *Lane {
	if n.Lanes > 1 {
		n.Disk = &ownDisk{ownKeys{n.Disk, n.Agenda}, n.Disk}
	}
	l := &Lane{View: n.View, catalog: n.Catalog, where: n.Places}
	l.calls.Open(n.Agenda)
	l.Router, l.Table = route.New(n.View, n.Part(limits.Routes)), core.NewTable(n.View, limits.ResidentBytes)
	l.Invoker = &invoke.Invoker{View: n.View, Catalog: n.Catalog, Natives: n.Natives, Indexes: index.New(l.Table.Store, limits.LeastIndexed, limits.IndexBytes)}
	l.Invoker.Indexes.ShareBudget(n.Share, n.Lanes)
	if limits.Copies.Copies = n.Part(limits.Copies.Copies); n.Prefetcher != nil {
		l.Table.Prefetcher = postingPrefetcher{n.Prefetcher, l}
	}
	l.Groups = groups.New(l.Table, l.Router, l.Invoker, n.Planner, n.Locator, n.Feeds, limits.WaitingBytes)
	l.Groups.Repairs.AskStranded = n.Places.Stranded
	l.Copies = copies.New(l.Router, l.Table.Store, l.Invoker, n.Places, limits.Copies)
	l.Leftovers = leftover.Open(l.Router)
	l.Table.Copies, l.Router.Places, l.rooms.Router = l.Copies, n.Places, l.Router
	l.openDoor(limits)
	return l
}

// Deliver handles the messages that have come.
func (l *Lane) Deliver() { l.Links.Deliver() }

// Settle takes all of the lane's input, and runs its deferred work until none is left.
func (l *Lane) Settle() {
	l.RunPosted()
	l.takeCalls()
	l.Deliver()
	for l.Drain() || !l.Guard.Condemned() && (l.DoChores() || l.Intake.Serve()) || l.Table.Flush() {
	}
}

// Tick does the timed work.
func (l *Lane) Tick() {
	now := l.Now()
	l.Table.Tick()
	l.tickAudiences()
	l.Router.Tick()
	l.Groups.Tick()
	l.Copies.Tick()
	l.Leftovers.Tick()
	l.Invoker.Indexes.Tick(now)
	l.Invoker.ReviewHeld()
}

// Attend is Settle, after what can't wait for a tick: hedges, and passes that can go on.
func (l *Lane) Attend() {
	l.Hedge()
	l.Groups.Sweep()
	l.Settle()
}

// Hedge asks more nodes for the calls that one has kept waiting. It may be called while the lane rests.
func (l *Lane) Hedge() { l.Table.Hedge() }

// NewRuns counts those of guests since it was last asked.
func (l *Lane) NewRuns() (runs uint64) {
	all := l.Invoker.Runs - l.Invoker.NativeRuns
	runs, l.runsTold = all-l.runsTold, all
	return runs
}

// EndTurn makes the turn's last writes.
func (l *Lane) EndTurn() {
	if l.Table.OverBudget() {
		l.Table.Evict()
	}
	l.unfinished = l.Intake.EndTurn()
	if l.unfinished = l.EndSlice() || l.unfinished; l.Detached() {
		return
	}
	if l.Table.Store.Save(); l.Lanes > 1 && !l.HasWork() {
		l.Rest(l.Table.MayHedge())
	}
}

// HasWork is for a lane that is parked.
func (l *Lane) HasWork() bool {
	return l.unfinished || l.HasMail() || l.Deferred() > 0 || !l.Intake.Empty()
}

// Unfinished reports whether the lane needs another turn at once.
func (l *Lane) Unfinished() bool { return l.unfinished }

// OnVerdict hears that a peer has been found up or down.
func (l *Lane) OnVerdict(peer member.ID, up bool) {
	if l.Table.OnVerdict(peer, up); up {
		l.Groups.OnUp(peer)
		return
	}
	l.Router.OnDown(peer)
	l.Groups.OnDown(peer)
}

// Send is the router's, for the node's own calls: done is called outside the lane.
func (l *Lane) Send(c *route.Call, options route.Options, done func(*route.Answer)) {
	l.Router.Send(c, options, func(a *route.Answer) { l.Outside(func() { done(a) }) })
}

// Consult is the same for the directory.
func (l *Lane) Consult(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error)) {
	l.Router.Consult(method, request, timeout, func(entry *directory.Entry, err *call.Error) { l.Outside(func() { done(entry, err) }) })
}
