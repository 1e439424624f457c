// Package groups does a node's work for the groups that it has seats of: it finds or makes their owner,
// runs their calls, sees to their timers and letters, and moves and repairs them.
package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/catalog"
	"tagalong/internal/core"
	"tagalong/internal/directory"
	"tagalong/internal/invoke"
	"tagalong/internal/member"
	"tagalong/internal/mesh"
	"tagalong/internal/mutant"
	"tagalong/internal/placement"
	"tagalong/internal/route"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/state"
	"tagalong/internal/turn"
)

// Bounds on calls that wait at a seat.
const (
	maxWaitingInGroup = 16_384
	maxWait           = 3 * time.Second
)

// Server serves one node's seats.
type Server struct {
	*mesh.Mesh
	Counters    service.Counters // those that only this package knows
	RecentMoves []service.Move

	table   *core.Table
	router  *route.Router
	catalog *catalog.Catalog
	invoker *invoke.Invoker
	planner *placement.Planner

	attended                      []*group // with calls waiting
	waitingBytes, maxWaitingBytes int
	consults                      int
	unplaced                      [2][]state.Group // see putOff
	sweeper
}

// group is what the server keeps for a resident replica.
type group struct {
	*core.Replica
	waiting, watching []*route.Call
	attended          bool
	overdue           bool // timers wait for the slow write, and go before the calls that do
	running           bool // a slow write, which other writes wait for

	tally          placement.Tally
	putOff         [2]bool
	lastEntry      member.ID
	cameFrom       member.ID
	cameAt, planAt time.Duration

	migration   *call.Error // why the last one failed
	migrationOf uint64
	migrateAt   time.Duration

	afterTakeover        func()
	publishing, auditing bool
	doubted              bool // the audit follows a takeover that failed
	delivering           []state.Group
	flushAt, tidyAt      time.Duration
}

// New makes the server, and makes it the table's tenant and the router's groups.
func New(table *core.Table, router *route.Router, invoker *invoke.Invoker, planner *placement.Planner, maxWaitingBytes int) *Server {
	s := &Server{Mesh: table.Mesh, table: table, router: router, catalog: invoker.Catalog, invoker: invoker, planner: planner, maxWaitingBytes: maxWaitingBytes}
	table.Tenant, router.Groups = s, s
	s.startSweeper()
	return s
}

func (s *Server) group(r *core.Replica) *group {
	if r.Tenant == nil {
		r.Tenant = &group{Replica: r}
	}
	return r.Tenant.(*group)
}

// Where implements route.Groups.
func (s *Server) Where(name state.Group) (session.Route, bool) {
	if r := s.table.Get(name); r != nil && r.Header.Exists() {
		return routeOf(r), true
	}
	return session.Route{}, false
}

func routeOf(r *core.Replica) session.Route {
	owner := r.Leader().Owner
	if r.Owns() {
		owner = r.ID.Node
	}
	return session.Route{Epoch: r.Header.Epoch, Owner: owner, Seats: state.Nodes(r.Header.Config.Voters())}
}

// Serve implements route.Groups.
func (s *Server) Serve(c *route.Call) {
	var r *core.Replica
	if c.Birth != nil && s.Incarnation > 0 {
		r = s.table.Birth(c.Group, c.Birth.FirstHeader())
	} else {
		r = s.table.Get(c.Group)
	}
	if r == nil || !r.Header.Exists() {
		s.router.Miss(c)
		return
	}
	g := s.group(r)
	switch {
	case !g.Owns():
		s.redirect(g, c)
	case g.Header.Deleted:
		s.replyAfterRead(g, c, core.Committed, route.Ended(c.Group))
	default:
		s.serveOwned(g, c)
	}
}

func (s *Server) serveOwned(g *group, c *route.Call) {
	c.Gone = 0 // it is old news by now, and would make this node take back a group that it hands there
	switch c.Op {
	case route.Invoke, route.Deliver, route.Fire, route.Migrate:
		s.invoke(g, c)
	case route.Approach:
		s.approach(g, c)
	case route.Touch, route.Renumber:
		s.touch(g, c)
	case route.Subscribe:
		s.subscribe(g, c)
	case route.Push:
		s.push(g, c)
	case route.Inspect:
		s.inspect(g, c)
	case route.Move:
		s.move(g, c)
	case route.Delete:
		s.delete(g, c)
	case route.Export:
		s.export(g, c)
	case route.Hold:
		s.holdLetters(g, c)
	case route.Import:
		s.importArchive(g, c)
	}
}

// redirect passes a call toward the owner, or takes the group over if it has none.
func (s *Server) redirect(g *group, c *route.Call) {
	if c.Entry == 0 {
		return
	}
	if g.Changing() {
		s.wait(g, c, call.NoQuorum, "a change of owner")
		return
	}
	// Each seat passes a call on under a ballot at least as high as it came with, so a call can't go round.
	g.Hear(c.Ballot)
	leader := g.Leader()
	owner := leader.Owner
	if owner == 0 && c.Birth != nil {
		owner = g.Header.Config.Seats[0].Node // who may only be slow; the group was placed for it to lead
	}
	c.Ballot = leader
	if owner != 0 && owner != s.Self && owner != c.Gone && s.Up(owner) && !s.ownerRetired(g, owner) {
		if c.Via != 0 || c.Elect {
			s.Probe(owner)
		}
		c.Path |= call.Rerouted
		s.router.Forward(c, owner)
		return
	}
	c.Path |= call.Failover
	if heir := s.table.Heir(&g.Header.Config, c.Gone); owner != s.Self && heir != s.Self && heir != 0 && !c.Elect && c.Via == 0 {
		c.Elect = true
		s.router.Forward(c, heir)
		return
	}
	if g.Campaign() {
		s.wait(g, c, call.NoQuorum, "a takeover")
		return
	}
	s.Doubt(g.Replica)
	s.router.Answer(c, s.noQuorum(g))
}

func (s *Server) ownerRetired(g *group, owner member.ID) bool {
	retired := false
	for _, seat := range g.Header.Config.Voters() {
		if seat.Node == owner {
			if retired = s.table.Retired(seat); !retired {
				return false
			}
		}
	}
	return retired
}

func (s *Server) noQuorum(g *group) *route.Answer {
	if awaited := s.Awaited(); g.QuorumInReach() && len(awaited) > 0 {
		return route.NotNow(call.NoQuorum, "%s has restarted, and can't vote for %q until it hears from %v", s.Name(s.Self), g.Group, awaited)
	}
	a := route.NotNow(call.NoQuorum, "a majority of the replicas of %q is out of reach of %s", g.Group, s.Name(s.Self))
	if !g.QuorumInReach() {
		a.Node = s.Self
	}
	return a
}

func callBytes(c *route.Call) int { return 512 + len(c.Argument) }

// wait keeps a call until the group's situation changes, and at most for a while.
func (s *Server) wait(g *group, c *route.Call, code call.Code, cause string) {
	switch {
	case c.Entry != 0 && s.Now()-c.Arrived > min(c.Patience, maxWait):
		s.router.Answer(c, route.NotNow(code, "%q is waiting for %s", c.Group, cause))
	case len(g.waiting) >= maxWaitingInGroup || s.waitingBytes > s.maxWaitingBytes:
		s.router.Answer(c, route.Refusal(call.Overloaded, "too many calls to %q are waiting for %s", c.Group, cause))
	default:
		g.waiting = append(g.waiting, c)
		s.attend(g, c)
	}
}

// hold tells the entry not to repeat a call that will take a while.
func (s *Server) hold(c *route.Call, wait time.Duration) {
	if !c.Held {
		c.Held = true
		s.router.Answer(c, &route.Answer{Outcome: route.Pending, Node: s.Self, Wait: wait})
	}
}

func (s *Server) attend(g *group, c *route.Call) {
	s.waitingBytes += callBytes(c)
	if !g.attended {
		g.attended = true
		g.Pins++
		s.attended = append(s.attended, g)
	}
}

// resume serves some waiting calls again.
func (s *Server) resume(calls *[]*route.Call) {
	turn.Visit(calls, func(c *route.Call) bool {
		s.waitingBytes -= callBytes(c)
		s.Serve(c)
		return false
	})
}

// RoleChanged implements core.Tenant.
func (s *Server) RoleChanged(r *core.Replica) {
	g := s.group(r)
	if done := g.afterTakeover; done != nil {
		g.afterTakeover = nil
		done()
	}
	if len(g.waiting) > 0 {
		stall := &s.Counters.MoveStall
		if g.waiting[0].Path&call.Failover != 0 {
			stall = &s.Counters.FailoverStall
		}
		if g.waiting[0].Op == route.Invoke {
			*stall = max(*stall, s.Now()-g.waiting[0].Arrived)
		}
	}
	// After a failed takeover, calls that have nowhere else to go wait for the next tick rather than start another at once.
	if next := r.Leader().Owner; r.Owns() || r.Dropped() || next != s.Self && r.Leader() != r.Header.Stamp.Ballot && s.Up(next) {
		s.resume(&g.waiting)
	}
	s.resume(&g.watching)
	if r.Owns() {
		s.router.Learn(r.Group, routeOf(r))
	}
}

// Tick serves waiting calls again, and starts the work that is due.
func (s *Server) Tick() {
	now := s.Now()
	turn.Visit(&s.attended, func(g *group) bool {
		if !g.running || len(g.waiting) > 0 && now-g.waiting[0].Arrived > min(g.waiting[0].Patience, maxWait) {
			s.resume(&g.waiting)
		}
		s.expireWatches(g, now)
		if g.attended = len(g.waiting)+len(g.watching) > 0; !g.attended {
			g.Pins--
		}
		return g.attended
	})
	if s.TimeKnown() {
		s.table.Wake(wakesPerTick, s.wake)
	}
	s.tickSweeper()
	s.tickPlacement()
	if s.rootIsShort() {
		if root := s.group(s.table.Get(directory.Root)); now >= root.planAt {
			s.place(root)
		}
	}
}

// answer describes the group as it is now.
func (s *Server) answer(g *group) *route.Answer {
	h := &g.Header
	return &route.Answer{
		Node: s.Self, Level: h.Level, Epoch: h.Epoch, Version: h.Version,
		Token: session.Token{Route: routeOf(g.Replica), Past: state.Past{Born: h.Born, Seq: h.Stamp.Seq}},
	}
}

// replyAfterRead sends an answer once the state that it rests on is committed and fresh enough.
func (s *Server) replyAfterRead(g *group, c *route.Call, freshness core.Freshness, a *route.Answer) {
	g.Read(freshness, func(ok bool) { s.settle(g, c, ok, a) })
}

// settle sends an answer if its wait went well. Otherwise the call starts again, wherever the owner now is.
func (s *Server) settle(g *group, c *route.Call, ok bool, a *route.Answer) {
	switch {
	case ok:
		s.router.Answer(c, a)
	case g.Owns():
		s.router.Answer(c, s.noQuorum(g))
	default:
		c.Held = false
		s.Serve(c)
	}
}

// commit writes a draft for a call, and answers once it has committed. Finish, if not nil, completes the answer.
func (s *Server) commit(g *group, c *route.Call, d *state.Draft, finish func(*route.Answer)) {
	var a *route.Answer
	g.Write(d.Header, d.Changes(), func(ok bool) {
		c.Tainted = c.Tainted || !ok && !mutant.On("uncommitted write says not applied")
		if s.settle(g, c, ok, a); ok && g.Owns() {
			s.committed(g)
		}
	})
	if a = s.answer(g); finish != nil {
		finish(a)
	}
}

// committed follows a write.
func (s *Server) committed(g *group) {
	if len(g.watching) > 0 {
		s.resume(&g.watching)
	}
	if len(g.waiting) > 0 && !g.running {
		s.resume(&g.waiting)
	}
}

// mayWrite answers or keeps a call if the owner can't write now, and reports whether it can.
func (s *Server) mayWrite(g *group, c *route.Call) bool {
	switch {
	case g.running:
		s.hold(c, maxWait)
		s.wait(g, c, call.Timeout, "a slow call")
	case !g.QuorumInReach():
		g.Yield()
		s.router.Answer(c, s.noQuorum(g))
	case g.Congested():
		s.hold(c, maxWait) // or its entry would add to the load by repeating it
		s.wait(g, c, call.Overloaded, "its replicas to catch up")
	default:
		return true
	}
	return false
}
