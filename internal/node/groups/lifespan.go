package groups

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A group whose function gives it a life span deletes itself once that is over, and it has no work left.
// Until then it looks again, ever more seldom. These are in milliseconds.
const leastReprieve, mostReprieve = 1000, 10 * 60_000

// lifespan is in milliseconds. It is zero for a group that has none, and unknown if the last writer had later code than this node.
func (s *Server) lifespan(g *group) (span int64, known bool) {
	d := s.Catalog.Current(g.Group.Public().Function)
	if d == nil || d.Version < g.Header.FunctionVersion {
		return 0, g.Group.System()
	}
	return d.Manifest.Lifespan.Milliseconds(), true
}

// planEnd has a write wake its group at the end of its life span.
func (s *Server) planEnd(g *group, d *state.Draft) {
	span, known := s.lifespan(g)
	if span == 0 && known || d.Header.Deleted {
		return
	}
	now := s.Health.Time().UnixMilli()
	began, begun := state.LifeBegan(d)
	switch {
	case !known && !begun:
		return
	case begun && d.Cause.Method != state.ImportMethod:
	case begun || !g.running && s.Health.TimeKnown(): // a slow write would have to run again if a key changed beside it
		began = now
		d.BeginLife(now)
	default: // it begins at a wake, soon
		began = now - span
	}
	if end := began + span; end > now {
		d.Header.WakeBy(end)
	} else {
		d.Header.WakeBy(now + min(max((now-end)/4, leastReprieve), mostReprieve))
	}
}

func (s *Server) mayEnd(g *group) bool {
	span, _ := s.lifespan(g)
	if span == 0 || !s.Health.TimeKnown() {
		return false
	}
	now := s.Health.Time().UnixMilli()
	began, begun := state.LifeBegan(g.Keys())
	return begun && began+span <= now && (!state.HasWork(&g.Header, g.Keys(), now) || mutant.On("a group ends with work left"))
}

// endIfDue makes a call of it, since it may have to wait for a slow write or for causal sites.
func (s *Server) endIfDue(g *group) {
	if !g.ending && g.Owns() && s.mayEnd(g) {
		g.ending = true
		s.Router.Send(&route.Call{Group: g.Group, Op: route.End, Lazy: true}, route.Options{MustExist: true}, func(*route.Answer) { g.ending = false })
	}
}

func (s *Server) end(g *group, c *route.Call) {
	switch {
	case !s.mayWrite(g, c):
	case !s.mayEnd(g):
		s.Router.Answer(c, s.answer(g))
	case s.closedFor(g, c):
		s.markDeleted(g)
		s.publish(g, nil)
		s.replyAfterRead(g, c, core.Committed, route.Ended(c.Group))
	}
}
