package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// Bounds on calls that wait at a seat.
const (
	maxWaitingInGroup = 16_384
	maxWait           = 3 * time.Second
)

// roomOf gives the pool in which a call waits. Held reads last, so they have their own.
func (s *Server) roomOf(c *route.Call) (*intake.Pool, intake.Claim) {
	claim := intake.ClaimOf(c.Group.Public(), c.Player(), 512+len(c.Argument))
	if c.Watch > 0 {
		return &s.watchRoom, claim
	}
	return &s.waitRoom, claim
}

func (s *Server) takeRoom(c *route.Call) bool {
	pool, claim := s.roomOf(c)
	return pool.Take(claim)
}

func (s *Server) giveRoom(c *route.Call) {
	pool, claim := s.roomOf(c)
	pool.Give(claim)
}

// wait keeps a call until the group's situation changes, and at most for a while.
func (s *Server) wait(g *group, c *route.Call, code call.Code, cause string) {
	switch {
	case c.Entry != 0 && s.Now()-c.Arrived > min(c.Patience, maxWait):
		s.router.Answer(c, route.NotNow(code, "%q is waiting for %s", c.Group, cause))
	case len(g.waiting) >= maxWaitingInGroup || !s.takeRoom(c):
		s.router.Answer(c, route.Refusal(call.Overloaded, "too many calls to %q are waiting for %s", c.Group, cause))
	default:
		g.waiting = append(g.waiting, c)
		s.attend(g)
	}
}

// hold tells the entry not to repeat a call that will take a while.
func (s *Server) hold(c *route.Call, wait time.Duration) {
	if !c.Held {
		c.Held = true
		s.router.Answer(c, &route.Answer{Outcome: route.Pending, Node: s.Self, Wait: wait})
	}
}

func (s *Server) attend(g *group) {
	s.tickFor(g)
}

// tickFor has the ticks see to a group, for as long as anything of it waits.
func (s *Server) tickFor(g *group) {
	if !g.attended {
		g.attended = true
		g.Pins++
		s.attended = append(s.attended, g)
	}
}

// resume serves some waiting calls again.
func (s *Server) resume(calls *[]*route.Call) {
	turn.Visit(calls, func(c *route.Call) bool {
		s.giveRoom(c)
		s.Serve(c)
		return false
	})
}

// RoleChanged implements core.Listener.
func (s *Server) RoleChanged(r *core.Replica) {
	g := s.group(r)
	if len(g.waiting) > 0 {
		stall := &s.Counters.MoveStall
		if g.waiting[0].Path&call.Failover != 0 {
			stall = &s.Counters.FailoverStall
		}
		if g.waiting[0].Op == route.Invoke {
			s.noteStall(stall, g.waiting[0].Arrived)
		}
	}
	// After a failed takeover, calls that have nowhere else to go wait for the next tick rather than start another at once.
	next := r.Leader()
	succeeded := next.Owner != s.Self && next != r.Header.Stamp.Ballot && s.Health.Up(next.Owner)
	if r.Owns() || r.Dropped() || succeeded {
		s.resume(&g.waiting)
	}
	s.resume(&g.watching)
	if r.Owns() {
		s.router.Learn(r.Group, routeOf(r))
		s.greetSites(g)
		if move, taken := s.justTaken(g); taken {
			s.noteWin(g, move)
		} else if g.cameFrom == 0 { // a birth. After a takeover, the last owner still knows the way
			s.announce(r.Group)
		}
	}
}
