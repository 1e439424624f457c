package groups

import (
	"tagalong/internal/call"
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
	switch needed := s.catalogNeededFor(g, c); {
	case needed > s.Links.CatalogVersion() && needed != g.soughtCatalog:
		s.Catalog.Refresh(func(unread *call.Error) {
			if unread == nil && !mutant.On("a barrier beyond the root's is awaited for ever") {
				g.soughtCatalog = needed
			}
		})
		s.wait(g, c, forCatalog)
	case closure != nil && !mutant.On("an owner serves a closed function"):
		s.Router.Answer(c, &route.Answer{Err: closure})
	default:
		return false
	}
	return true
}

// fromCaller is true of what reads, changes or vouches for a group's contents, and is neither a restore's own nor the group's.
func fromCaller(c *route.Call) bool {
	switch c.Op {
	case route.Invoke, route.Flush, route.Deliver, route.Patch, route.HandIn, route.Seat:
		return true
	case route.Review:
		return c.MayWrite
	case route.Import, route.Delete:
		return !c.Restores
	}
	return false
}

// catalogNeededFor gives the oldest version of the catalog that can say whether a group is closed, or may end.
func (s *Server) catalogNeededFor(g *group, c *route.Call) (version uint64) {
	if g.Header.HasBarrier && !mutant.On("an owner that is behind serves a group that a restore has reached") {
		version = state.BarrierOf(g.Keys()).Version
	}
	// A restore's import may have created it, and be on its way. An entry that knew as much has checked already.
	if born := state.BornAfter(g.Header.Born); g.Header.Version == 0 && c.Began < born && !mutant.On("an owner that is behind serves a group that a restore has created") {
		version = max(version, born)
	}
	if c.Op == route.Delete && !mutant.On("an owner that is behind ends its group") { // the function may have got a feed
		version = max(version, c.Began)
	}
	if s.Catalog.MayLackBarrier(0) && s.Health.MayHaveUnread() && !mutant.On("a resumed owner serves before it catches up") {
		version = max(version, s.Catalog.Shown())
	}
	return version
}
