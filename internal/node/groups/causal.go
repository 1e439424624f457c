package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// meetsPast reports whether the owner holds all that a causal call's client has seen. If not, the call waits for it, or is told that it is gone.
func (s *Server) meetsPast(g *group, c *route.Call) bool {
	standing := g.Header.Judge(&c.Past, g.Group, g.Keys())
	if standing == state.Met && len(c.Past.Sheets) > 0 {
		standing = s.judgeSheets(g, c)
	}
	switch standing {
	case state.Met:
		return c.Past.EndsSeen().Milli == 0 || s.meetsEnds(g, c)
	case state.Lost:
		a := s.answer(g)
		a.Token.Past = g.Header.Surviving(&c.Past, g.Keys())
		a.Err = call.Errorf(call.SessionLost, "this session has made or seen a write to %q that was lost with a disk, or dropped by a deploy, a restore or a long cut; "+
			"go on with the token of this reply", g.Group)
		s.replyAfterRead(g, c, core.Linearizable, a)
	case state.Behind:
		if now := s.Now(); now >= g.confirmAt || !c.Held {
			g.confirmAt = now + urgeEvery
			s.flushStreams(g, true)
			// If the client has seen a later state, this node is no longer the owner.
			g.Read(core.Linearizable, func(bool) {})
		}
		s.wait(g, c, forSession)
	}
	return false
}

// meetsEnds is meetsPast for the keys that a session has seen end at a cut-off site. Once they are removed, the answer's token names that.
func (s *Server) meetsEnds(g *group, c *route.Call) bool {
	lacks := g.Header.LacksEnds(&c.Past, g.Keys(), s.Date())
	if lacks {
		s.wait(g, c, forEnds)
	}
	return !lacks
}

// ridesBid reports whether a causal call can be served at once.
func (s *Server) ridesBid(g *group, c *route.Call) bool {
	if !g.Sound() && !mutant.On("damaged keys are read for a bid") {
		return false
	}
	met := g.Header.Judge(&c.Past, g.Group, g.Keys()) == state.Met && len(c.Past.Sheets) == 0
	return met && c.Follows.At == 0 && !c.Order.GivenUp && !mutant.On("no causal call rides a bid")
}
