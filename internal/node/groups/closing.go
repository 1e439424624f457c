package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A site's pending writes fit only the state that they ran on. So a migration, a delete and an import each commit only on a state
// with no open stream. Safety rests on that check alone: all that leads up to it lives in memory, and lapses unless it is kept up.
const (
	askEvery     = 4 * turn.Tick
	closingLasts = 3 * askEvery
	// absentAfter is how long an operator's call waits for a holder that has been found down.
	absentAfter = time.Second
)

// closing is an owner's attempt to have all of a group's streams sealed at once.
type closing struct {
	closingSince, closingUntil time.Duration
	endAt                      time.Duration // when the sites may next be asked
	confirming                 bool          // that this node is the owner, before they are
}

// closeStreams has all of a group's streams ended, and keeps others from opening for a moment.
func (s *Server) closeStreams(g *group, streams []state.Stream) {
	now := s.Now()
	if now >= g.closingUntil {
		g.closingSince = now
	}
	g.closingUntil = now + closingLasts
	s.endStreams(g, streams)
}

// endStreams asks some streams' sites to take no more writes, and their holders to bring all that they have.
// It waits for a quorum's word first: an owner that is cut off would stop the sites on its side, and could open them no new stream.
func (s *Server) endStreams(g *group, streams []state.Stream) {
	if s.Now() < g.endAt || g.confirming {
		return
	}
	g.endAt, g.confirming = s.Now()+askEvery, true
	freshness := core.Linearizable
	if mutant.On("a cut-off owner ends streams") {
		freshness = core.Committed
	}
	g.Read(freshness, func(ok bool) {
		g.confirming = false
		for i := 0; i < len(streams) && ok && g.Owns() && !g.Header.Deleted; i++ {
			if stream, open := state.StreamByID(g.Keys(), streams[i].ID); open {
				s.askHolders(g, &stream, copies.Asking{Urgent: true, End: true})
			}
		}
	})
}

// awaitedHolder gives a node that keeps one of the streams open: one that is down, if any is. A site that is up speaks for its buddies.
func (s *Server) awaitedHolder(streams []state.Stream) (node member.ID) {
	for i := range streams {
		for j, holder := range streams[i].Holders {
			if s.drained(&streams[i], j) {
				continue
			}
			if node = holder.Node; !s.Health.Up(node) {
				return node
			}
			if s.Health.Probe(node); j == 0 {
				break
			}
		}
	}
	return node
}

// closedFor reports whether the group has no open stream. If it has, the call waits for them to close, or is refused.
// The owner must be free to write.
func (s *Server) closedFor(g *group, c *route.Call) bool {
	streams := state.Streams(g.Keys())
	if len(streams) == 0 || mutant.On("group is replaced beside open streams") {
		return true
	}
	holder := s.awaitedHolder(streams)
	name := s.Links.Name(holder)
	if holder == 0 || s.Health.Up(holder) {
		s.closeStreams(g, streams)
	} else if s.Now()-c.Arrived > absentAfter {
		s.Router.Answer(c, route.Refusal(call.NoQuorum, "%s is out of reach, and may hold saved writes to %q: bring it back or, if it is gone for good, "+
			"use `tagalong remove --dead %s`", name, g.Group, name))
		return false
	}
	s.wait(g, c, forHolder.at(name))
	return false
}
