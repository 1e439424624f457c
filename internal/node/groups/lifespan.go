package groups

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A group whose function gives it a life span deletes itself once that is over, and it has no work left.
// Until then it looks again, ever more seldom. These are in milliseconds.
const leastReprieve, mostReprieve = 1000, 10 * 60_000

// unusedFor is how many milliseconds a minted name waits for its first write, beyond its life span.
const unusedFor = 2 * 3_600_000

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
	begins := d.BeginsLife() && known && !begun || begun && d.Cause.Method == state.ImportMethod
	undated := begun && began == 0 && !g.running // a slow write would have to run again if a key changed beside it
	switch {
	case (begins || undated) && s.Health.TimeKnown():
		d.BeginLife(now)
	case begins:
		d.BeginLife(0) // it is dated at a wake, soon
	}
	if begins || undated || !begun {
		if began, begun = lifeBegan(g.Group, &d.Header, d); !begun {
			return
		}
	}
	if end := cmp.Or(began, now-span) + span; end > now {
		d.Header.WakeBy(end)
	} else {
		d.Header.WakeBy(now + min(max((now-end)/4, leastReprieve), mostReprieve))
	}
}

// lifeBegan also gives a time for a group that has never been written, if its name was minted under a life span. It would otherwise stay for good.
func lifeBegan(name state.Group, h *state.Header, keys state.Keys) (at int64, begun bool) {
	if at, begun = state.LifeBegan(keys); begun || h.Version != 0 && !h.Unwritten {
		return at, begun
	}
	if birth, shaped := minted.Parse(name); shaped && birth.Ends != 0 {
		return birth.At*1000 + unusedFor, true
	}
	return 0, false
}

func (s *Server) mayEnd(g *group) bool {
	span, _ := s.lifespan(g)
	if span == 0 || !s.Health.TimeKnown() {
		return false
	}
	now := s.Health.Time().UnixMilli()
	began, _ := lifeBegan(g.Group, &g.Header, g.Keys())
	return began != 0 && began+span <= now && (!state.HasWork(&g.Header, g.Keys(), now) || mutant.On("a group ends with work left"))
}

// endIfDue makes a call of it, since it may have to wait for a slow write or for causal sites.
// It reads the root first: a deploy that this node has missed may have lengthened the life span, and an end can't be undone.
func (s *Server) endIfDue(g *group) {
	if g.ending || g.Header.Deleted || !g.Owns() || !s.mayEnd(g) {
		return
	}
	g.ending = true
	g.Pins++
	s.Catalog.Refresh(func(unread *call.Error) {
		s.soon(g, func(g *group) {
			g.Pins--
			if g.ending = mutant.Zero("a group ends by an old catalog", unread) == nil && g.Owns() && s.mayEnd(g); g.ending {
				s.Router.Send(&route.Call{Group: g.Group, Op: route.End, Lazy: true}, route.Options{MustExist: true}, func(*route.Answer) { g.ending = false })
			}
		})
	})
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
