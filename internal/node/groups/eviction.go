package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/intake"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// evictFor refuses half of what the player that holds most of a pool has waiting, unless the claim's would hold as much.
// A busy group takes no room from others. It reports whether that freed anything.
func (s *Server) evictFor(g *group, pool *intake.Pool, claim intake.Claim) bool {
	among, evictsAt := slices.Values(s.attended), &s.evictsAt
	if pool.Busy(claim) {
		among, evictsAt = slices.Values([]*group{g}), &g.evictsAt
	} else if pool == &s.watchRoom {
		among = s.watched.All()
	}
	if s.Now() < *evictsAt {
		return false
	}
	largest, held := pool.Outweighing(claim)
	if held == 0 {
		return false
	}
	var evicted []*route.Call
	wanted := held / 2
	evicts := func(c *route.Call) bool {
		if wanted <= 0 {
			return false
		}
		_, theirs := s.roomOf(c)
		if !theirs.IsOf(largest) {
			return false
		}
		pool.Give(theirs)
		evicted, wanted = append(evicted, c), wanted-theirs.Size()
		return true
	}
	for g := range among {
		if pool == &s.watchRoom {
			g.watching = slices.DeleteFunc(g.watching, evicts)
		} else {
			g.waiting = slices.DeleteFunc(g.waiting, func(w waiter) bool { return evicts(w.Call) })
		}
	}
	for _, c := range evicted {
		s.Router.Answer(c, &route.Answer{Err: call.Evicted(s.Links.Name(s.Self))})
	}
	if len(evicted) == 0 { // a chore is serving them, or they are in other groups
		*evictsAt = s.Now() + turn.Tick
	}
	return len(evicted) > 0
}
