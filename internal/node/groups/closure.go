package groups

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// answerIfClosed refuses a caller of a closed function, or keeps it until this node knows whether the function is open. It reports whether it did.
func (s *Server) answerIfClosed(g *group, c *route.Call) bool {
	if !fromCaller(c) || g.Group.System() {
		return false
	}
	closure := s.Catalog.ClosureOf(g.Group.Public().Function)
	switch {
	case s.mayLackClosure(g, c):
		s.Catalog.Refresh(nil)
		s.wait(g, c, forCatalog)
	case closure != nil && !mutant.On("an owner serves a closed function"):
		s.Router.Answer(c, &route.Answer{Err: closure})
	default:
		return false
	}
	return true
}

// fromCaller is true of what reads or changes a group's contents, and is neither a restore's own nor the group's.
func fromCaller(c *route.Call) bool {
	switch c.Op {
	case route.Invoke, route.Deliver, route.Patch, route.HandIn:
		return true
	case route.Review:
		return c.MayWrite
	case route.Import, route.Delete:
		return !c.Restores
	}
	return false
}

// mayLackClosure reports whether there is a sign that this node's catalog is too old to say if a group is closed.
func (s *Server) mayLackClosure(g *group, c *route.Call) bool {
	known := s.Links.CatalogVersion()
	if g.Header.HasBarrier && known < state.BarrierOf(g.Keys()).Version {
		return !mutant.On("an owner that is behind serves a group that a restore has reached")
	}
	// A restore's import may have created it, and be on its way.
	if g.Header.Version == 0 && max(known, c.Began) < state.BornAfter(g.Header.Born) {
		return !mutant.On("an owner that is behind serves a group that a restore has created")
	}
	return s.Catalog.MayLackBarrier(0) && s.Health.MayHaveUnread() && !mutant.On("a resumed owner serves before it catches up")
}
