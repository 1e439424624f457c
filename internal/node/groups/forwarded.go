package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// awaitedStream gives the stream of the site that has forwarded a call, if that had writes which the group has yet to merge.
func (g *group) awaitedStream(c *route.Call) (state.Stream, bool) {
	if c.Follows.At == 0 {
		return state.Stream{}, false
	}
	stream, open := state.StreamByID(g.Keys(), c.Follows.Stream)
	return stream, open && stream.Position < c.Follows.At
}

// followsSite reports whether the owner holds the writes that a call's site had answered before it. If not, the call waits for them.
func (s *Server) followsSite(g *group, c *route.Call) bool {
	stream, awaited := g.awaitedStream(c)
	if !awaited {
		return true
	}
	if now := s.Now(); now >= g.flushAt {
		g.flushAt = now + askEvery
		s.flush(g, &stream, true)
	}
	s.wait(g, c, forOwnSite)
	return false
}

// answerIfExpired turns away a write that its site may have taken back, and reports whether it did.
func (s *Server) answerIfExpired(g *group, c *route.Call) bool {
	switch {
	case c.Expiry.Age == 0:
		return false
	case c.Entry == s.Self:
		return !s.Router.Awaits(c) && !mutant.On("a forwarded write never expires")
	case !c.Expiry.Passed(g.Header.Epoch, g.Age()):
		return false
	// A bid runs on the last owner's state, and that may hold nothing from after the expiry.
	case !g.Owns() && !c.Expiry.Passed(g.Header.Epoch-1, g.Header.Requests.Age):
		return false
	}
	a := s.answer(g)
	a.Outcome = route.Expired
	s.replyAfterRead(g, c, core.Committed, a)
	return true
}

// ridesBid reports whether a causal call can be served at once, and by one write. A postponement or a fence would make a second.
func (s *Server) ridesBid(g *group, c *route.Call) bool {
	if !g.Sound() && !mutant.On("damaged streams are read for a bid") {
		return false
	}
	_, awaitsSite := g.awaitedStream(c)
	awaitsSite = awaitsSite || len(s.earlyStreams(g, c, s.VersionOf(g.Group))) > 0
	standing, _ := g.Header.Judge(&c.Past, g.Group, g.Keys(), state.StreamPosition{})
	migrates := s.Invoker.Migration(g.Group, &g.Header) != nil && !mutant.On("a call rides a bid though a migration is due")
	return standing == state.Met && !awaitsSite && !migrates && !c.Order.GivenUp && !mutant.On("no causal call rides a bid")
}

// greetSites has the sites that a group's streams name subscribe again, after a takeover.
func (s *Server) greetSites(g *group) {
	if g.Header.Level != call.Causal {
		return
	}
	for _, stream := range state.Streams(g.Keys()) {
		s.Router.Tell(stream.Holders[0].Node, g.Group, parts.RouteOf(g.Replica))
	}
}
