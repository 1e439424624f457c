package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

func (s *Server) raiseBarrier(d *state.Draft, b state.Barrier) {
	d.Raise(b)
	d.Header.HasBarrier = s.Catalog.Version() >= version.Fourth
}

// answerIfBarred answers or keeps a call that a restore or a recovery shuts out or may have overtaken, and reports whether it did.
func (s *Server) answerIfBarred(g *group, c *route.Call) bool {
	if s.answerIfClosed(g, c) {
		return true
	}
	// A causal group is read as at any site that is cut off. But its sites must take writes alone, and another voter its timers.
	if s.lacksTenure(g) && (g.Header.Level != call.Causal || c.Op != route.Invoke && c.Op != route.Flush) {
		s.Router.Answer(c, s.noQuorum(g))
		return true
	}
	if c.Op != route.Touch && s.mayBeRecovered(g) {
		s.publishSoon(g)
		s.wait(g, c, forDirectory)
		return true
	}
	b := s.barrierFor(g, c)
	switch {
	case c.Began < b.Version && !mutant.On("a restore leaves no barrier"):
		s.Router.Answer(c, route.Refusal(call.Stale, "the request began before a step of a restore that has reached %q, or at a node that had yet to hear of it", g.Group))
	case c.Op == route.Import && c.Restores && b == state.Barrier{Version: c.Began, Imported: true} && !mutant.On("a restore's import runs twice"):
		s.replyAfterRead(g, c, core.Committed, s.answer(g))
	case c.Op != route.Deliver:
		return false
	case s.Catalog.MayLackBarrier(c.Began) && !mutant.On("message runs at a node that is behind"):
		s.Catalog.Refresh(nil)
		s.wait(g, c, forCatalog)
	case g.Header.Published == 0 && state.BornMinted(g.Header.Born) && !c.Sounded && !mutant.On("message runs in an unlisted group unasked"):
		s.sound(g, c)
	default:
		return false
	}
	return true
}

// sound serves a message again once most voters have answered. Their frames show this node any barrier that it has missed:
// a restore has called the roll of most of them, though it may not have seen the group.
func (s *Server) sound(g *group, c *route.Call) {
	g.Read(core.Linearizable, func(ok bool) {
		if c.Sounded = ok; ok {
			s.serveAgain(c)
		} else {
			s.Router.Answer(c, s.noQuorum(g))
		}
	})
}

func (s *Server) barrierFor(g *group, c *route.Call) (b state.Barrier) {
	if g.Group.System() || !barrable(c) {
		return b
	}
	// Clients' calls need no barrier where no restore has dropped their records.
	if c.Op != route.Invoke || g.Header.Restored {
		b = state.BarrierOf(g.Keys())
	}
	// The restore may never have seen the group: the late call itself may have created it. A message loses nothing by being sent again.
	if (g.Header.Version == 0 || c.Op == route.Deliver) && !mutant.On("a late call begins a group") {
		b.Version = max(b.Version, s.Catalog.Barrier())
	}
	// A player may have created the group since that restore was abandoned.
	if c.Restores && !mutant.On("an abandoned restore's import replaces a new group") {
		b.Version = max(b.Version, s.Catalog.Barrier())
	}
	return b
}

func barrable(c *route.Call) bool {
	switch c.Op {
	case route.Invoke, route.Review:
		return c.MayWrite
	case route.Deliver, route.Import, route.Hold, route.Delete:
		return true
	}
	return false
}
