package groups

import (
	"slices"
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	spreadEvery      = 2 * time.Second
	spreadsAtOnce    = 32
	returnsAtOnce    = 32
	returnEvery      = 200 * time.Millisecond // while any shard is away, or could be wider
	mostSystemGroups = 4 * directory.Shards
	strainMargin     = 5 * time.Millisecond
)

// spreader moves system groups into more metros. The root and the first shards are born on the first three regionals
// to join, which are likely to fail together.
type spreader struct {
	spread                          bool // no group was found that could be wider
	narrow                          bool // one that this node must see to could be so at once
	spreadAt, returnAt, stepAsideAt time.Duration
}

// RegionalJoined has the node look at its system groups again.
func (s *Server) RegionalJoined() { s.spread = false }

func (s *Server) tickSpread() {
	s.stepAside()
	if s.Health.Regional && s.Now() >= s.returnAt {
		s.returnShards()
	}
	if !s.Health.Regional || s.spread || s.Now() < s.spreadAt {
		return
	}
	s.spread, s.spreadAt = true, s.Now()+spreadEvery
	var narrow []state.Group
	s.table.Scan("$", mostSystemGroups, func(name state.Group, seat *core.Seat) {
		if !name.System() || !seat.Header.Exists() {
			return
		}
		if wider := s.planner.Spread(state.Nodes(seat.Header.Config.Seats)); wider != nil {
			// The others keep looking too, in case the owner changes first.
			if s.spread = false; s.responsible(seat) && !slices.ContainsFunc(wider, s.down) && len(narrow) < spreadsAtOnce {
				narrow = append(narrow, name)
			}
		}
	})
	if s.narrow = len(narrow) > 0; s.narrow {
		s.spreadAt = s.Now() + 2*returnEvery
	}
	for _, name := range narrow {
		s.router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, func(*route.Answer) { s.widen(name) })
	}
}

func (s *Server) widen(name state.Group) {
	r := s.table.Get(name)
	if r == nil || !r.Owns() || r.Reseating() || !r.Header.Config.Has(r.ID) || !r.QuorumInReach() || s.crowded() {
		return
	}
	seats := s.planner.Spread(state.Nodes(r.Header.Config.Seats))
	if seats != nil && !slices.ContainsFunc(seats, s.down) {
		r.Reseat(seats, placement.ReasonRepair, true, func(bool) {})
	}
}

// returnShards hands some shards in use back to their own regionals. A successor takes all of a regional's shards at once,
// so a few outages would otherwise leave some regionals with three times their share of the births, and others with none.
func (s *Server) returnShards() {
	s.returnAt = s.Now() + spreadEvery
	for n, left := 0, returnsAtOnce; n < directory.Shards && left > 0; n++ {
		r := s.table.Resident(directory.Shard(n))
		if r == nil || !r.Owns() || r.Reseating() || !r.Header.Config.Has(r.ID) {
			continue
		}
		home, seats := s.planner.SystemSeats(directory.Hash(r.Group)), r.Header.Config.Seats
		if home == nil || home[0] == s.Self || !s.Health.Up(home[0]) ||
			slices.ContainsFunc(seats, func(seat state.SeatID) bool { return r.Gone(seat) || !slices.Contains(home, seat.Node) }) {
			continue
		}
		if s.returnAt = s.Now() + returnEvery; s.Health.Steady(home[0]) && !s.Health.Full(home[0]) && s.Links.Strain(home[0]) <= s.Links.OwnStrain+strainMargin && !s.crowded() {
			r.Reseat(home, returnedReason, true, func(bool) {})
			left--
		}
	}
}
