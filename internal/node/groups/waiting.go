package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// Bounds on calls that wait at a voter.
const (
	maxWaitingInGroup = 16_384
	maxWait           = 3 * time.Second
)

// roomOf gives the pool in which a call waits. Held reads last, so they have their own.
func (s *Server) roomOf(c *route.Call) (*intake.Pool, intake.Claim) {
	claim := intake.ClaimOf(c.Group.Public(), c.Player(), 512+c.Bytes())
	if c.Watch.For > 0 {
		return &s.watchRoom, claim
	}
	return &s.waitRoom, claim
}

func (s *Server) takeRoom(g *group, c *route.Call) bool {
	pool, claim := s.roomOf(c)
	for !pool.Take(claim) {
		if !s.evictFor(g, pool, claim) {
			return false
		}
	}
	return true
}

func (s *Server) giveRoom(c *route.Call) {
	pool, claim := s.roomOf(c)
	pool.Give(claim)
}

// queue is what waits at a group. Nothing in it has begun, so a call starts again from the top whenever it is resumed.
type queue struct {
	waiting   []waiter
	released  []waiter // come after those, and a chore is serving them again
	afterRun  []func() // see betweenRuns
	releasing bool     // that chore is under way
	attended  bool     // by the ticks

	evictsAt time.Duration // as the Server's, for evictions within the group
}

type waiter struct {
	*route.Call
	reason *reason
}

// countsAsStalled is false for a call that waits for another site's writes, as it would under any owner.
func (w waiter) countsAsStalled() bool {
	return w.Op == route.Invoke && w.reason.code != call.SessionBehind
}

// wait keeps a call until the group's situation changes, and at most for a while.
func (s *Server) wait(g *group, c *route.Call, why *reason) {
	if why.code == call.SessionBehind && !s.behind.admit(c, s.Now()) {
		s.Router.Answer(c, route.Refusal(why.code, "too many of this player's calls are waiting for %s", why.what))
		return
	}
	if why.holds {
		s.hold(c, maxWait)
	}
	switch {
	case c.Entry != 0 && s.waitedTooLong(c):
		s.Router.Answer(c, route.NotNow(why.code, "%q is waiting for %s", c.Group, why.what))
	case len(g.waiting)+len(g.released) >= maxWaitingInGroup || !s.takeRoom(g, c):
		s.Router.Answer(c, route.Refusal(call.Overloaded, "too many calls to %q are waiting for %s", c.Group, why.what))
	case len(g.released) > 0 && c != s.resumed:
		g.released = append(g.released, waiter{c, why})
	default:
		g.waiting = append(g.waiting, waiter{c, why})
		s.attend(g)
	}
}

func (s *Server) waitedTooLong(c *route.Call) bool {
	return s.Now()-c.Arrived > min(c.Timeout, maxWait)
}

// resume serves the waiting calls again, in order: the first now, and the others as a chore. Clients' new writes go behind them.
func (s *Server) resume(g *group) {
	if s.release(g) && s.serveReleased(g) {
		s.addChore(g, func() bool { return s.serveReleased(g) })
	}
}

// tickQueue is resume for all groups at once.
func (s *Server) tickQueue(g *group) {
	if len(g.waiting) == 0 {
		return
	}
	switch late := s.waitedTooLong(g.waiting[0].Call); {
	case g.running && !late:
	case g.releasing && !g.waiting[0].reason.stopsAllWrites(): // new writes may keep that up for good
		g.released, g.waiting = append(g.released, g.waiting...), nil
	case s.release(g):
		s.addChore(g, func() bool { return s.serveReleased(g) })
	}
}

// release reports whether the caller must begin to serve the calls.
// Those that wait for something of their own don't go first again while others have yet to be served, who might then never be.
func (s *Server) release(g *group) (begin bool) {
	if len(g.waiting) == 0 || g.releasing && !g.waiting[0].reason.stopsAllWrites() {
		return false
	}
	begin, g.releasing = !g.releasing, true
	g.released, g.waiting = append(g.waiting, g.released...), nil
	return begin
}

// serveReleased serves one call. Once one runs beside the node, the writes after it keep their places.
func (s *Server) serveReleased(g *group) (more bool) {
	if s.keepPlaces(g); len(g.released) > 0 {
		w, outer := turn.Shift(&g.released), s.resumed
		s.giveRoom(w.Call)
		if s.resumed = w.Call; w.reason == forEarlierCalls && s.waitedTooLong(w.Call) {
			s.wait(g, w.Call, w.reason) // which refuses it
		} else {
			s.serveAgain(w.Call)
		}
		s.resumed = outer
		s.keepPlaces(g)
	}
	g.releasing = len(g.released) > 0
	return g.releasing
}

func (s *Server) keepPlaces(g *group) {
	if !g.running || !g.Owns() || len(g.released) == 0 {
		return
	}
	kept := 0
	for kept < len(g.released) && g.released[kept].reason.stopsAllWrites() && !s.waitedTooLong(g.released[kept].Call) {
		kept++
	}
	if g.waiting, g.released = append(g.waiting, g.released[:kept]...), g.released[kept:]; len(g.released) == 0 {
		g.released = nil
	}
	s.attend(g)
}

// serveAgain is the way back for every call that has waited, or whose run or write has come to nothing. Its group may have another owner by now.
func (s *Server) serveAgain(c *route.Call) { s.Serve(c) }

// serveNext is serveAgain for a call that had first to do a step of other work, once that has left the stack.
func (s *Server) serveNext(c *route.Call) { s.Later(func() { s.serveAgain(c) }) }

// betweenRuns does work that may write as soon as no slow write is running, which would have to start again. It goes before the calls.
func (s *Server) betweenRuns(g *group, work func()) {
	if g.running {
		g.afterRun = append(g.afterRun, work)
	} else {
		work()
	}
}

func (s *Server) endRun(g *group) {
	for len(g.afterRun) > 0 && !g.running {
		work := g.afterRun[0]
		g.afterRun = g.afterRun[1:]
		work()
	}
}

// hold tells the entry not to repeat a call that will take a while.
func (s *Server) hold(c *route.Call, wait time.Duration) {
	if !c.Held {
		c.Held = true
		s.Router.Answer(c, &route.Answer{Outcome: route.Pending, Node: s.Self, Wait: wait})
	}
}

// attend has the ticks see to a group, for as long as anything of it waits.
func (s *Server) attend(g *group) {
	if !g.attended {
		g.attended = true
		g.Pins++
		s.attended = append(s.attended, g)
	}
}

// RoleChanged implements core.Listener.
func (s *Server) RoleChanged(r *core.Replica) {
	g := s.group(r)
	if s.outbox.RoleChanged(&g.outbox); r.Owns() {
		s.audits.Drop(r.Group) // whatever held it up as a follower
	}
	if first := slices.IndexFunc(g.waiting, waiter.countsAsStalled); first >= 0 {
		stall := &s.Counters.MoveStall
		if g.waiting[first].Path&call.Failover != 0 {
			stall = &s.Counters.FailoverStall
		}
		s.noteStall(stall, g.waiting[first].Arrived)
	}
	// After a failed takeover, calls that have nowhere else to go wait for the next tick rather than start another at once.
	next := r.Leader()
	succeeded := next.Owner != s.Self && next != r.Header.Position.Ballot && s.Health.Up(next.Owner)
	if r.Owns() || r.Dropped() || succeeded {
		s.resume(g)
	}
	s.resumeWatches(g)
	if r.Owns() {
		s.Router.Learn(r.Group, parts.RouteOf(r))
		s.feeder.Inherit(r)
		s.Moves.Won(&g.moves)
	}
}
