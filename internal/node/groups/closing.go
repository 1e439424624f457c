package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/copies"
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
func (s *Server) endStreams(g *group, streams []state.Stream) {
	if now := s.Now(); now >= g.endAt {
		g.endAt = now + askEvery
		for i := range streams {
			s.askHolders(g, &streams[i], copies.Asking{Urgent: true, End: true})
		}
	}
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
		s.router.Answer(c, route.Refusal(call.NoQuorum, "%s is out of reach, and may hold saved writes to %q: bring it back or, if it is gone for good, "+
			"use `tagalong remove --dead %s`", name, g.Group, name))
		return false
	}
	s.hold(c, maxWait)
	s.wait(g, c, call.Timeout, "the writes that "+name+" holds")
	return false
}
