package groups

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// lacksTenure is true of an edge that has been out of the regionals' reach for so long that the group may have been recovered without it.
func (s *Server) lacksTenure(g *group) bool { return !s.Catalog.HasTenure() && !g.Group.System() }

// mayBeRecovered is true of a group that may have moved behind a cut, so that a recovery knew nothing of its voters. Its publication will tell.
func (s *Server) mayBeRecovered(g *group) bool {
	if g.Header.Settled() || g.Group.System() || mutant.On("a group that moved behind a cut is served unpublished") {
		return false
	}
	published, sooner := s.unpublishedMoves.since[g.Group]
	return s.Catalog.MayHaveMissedRecovery(g.Header.FormerNodes(), sooner && published == g.Header.Published)
}

// MaySend implements outbox.Owner.
func (s *Server) MaySend(r *core.Replica) bool {
	g := s.group(r)
	return !s.lacksTenure(g) && !s.mayBeRecovered(g) || mutant.On("a group that may have been recovered sends its messages")
}

// unpublishedMoves are those that a wake has found while the node's tenure was in doubt. The directory may stay out for longer than that lasts.
type unpublishedMoves struct {
	since  map[state.Group]uint64 // the config that had been published
	tidyAt time.Duration
}

func (s *Server) noteUnpublishedMove(r *core.Replica) {
	if r.Header.Settled() || len(r.Header.FormerNodes()) == 0 || !s.Catalog.TenureIsInDoubt() || mutant.On("a move that stays unpublished is trusted in the end") {
		return
	}
	if s.unpublishedMoves.since == nil {
		s.unpublishedMoves.since = map[state.Group]uint64{}
	}
	s.unpublishedMoves.since[r.Group] = r.Header.Published
}

// tidyUnpublishedMoves looks at some, and drops those that have been published since. Until then they only take room.
func (s *Server) tidyUnpublishedMoves(now time.Duration) {
	const every, atOnce = time.Second, 64
	moves, left := &s.unpublishedMoves, atOnce
	if len(moves.since) == 0 || now < moves.tidyAt {
		return
	}
	moves.tidyAt = now + every
	for name, published := range moves.since {
		stays := false
		if s.Table.Peek(name, func(v *core.Voter) { stays = v.Header.Published <= published }); !stays {
			delete(moves.since, name)
		}
		if left--; left == 0 {
			return
		}
	}
}
