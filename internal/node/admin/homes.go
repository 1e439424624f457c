package admin

import (
	"math"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
)

const (
	// homeKm keeps the backup of another city from piling up on the one node that lies nearest to it.
	homeKm      = 5
	kmPerDegree = 110 // of latitude, at the least
	// homesLast is how long a search for voters serves the groups of one old owner.
	homesLast = 5 * time.Second
)

// homes remembers the first voters that were found for restored groups.
type homes struct {
	voters map[state.Home][]state.VoterID
	until  time.Duration
}

// votersAtHome gives first voters for a restored group, led by the node that is nearest to its old owner, or nil if none is near.
func (s *Service) votersAtHome(archive *state.Archive) []state.VoterID {
	if !archive.Exact || archive.Home == nil {
		return nil
	}
	return s.votersNear(archive.Home)
}

func (s *Service) votersNear(home *state.Home) []state.VoterID {
	if s.policy == placement.Regional {
		return nil
	}
	if now := s.mesh.Now(); now >= s.homes.until {
		s.homes = homes{map[state.Home][]state.VoterID{}, now + homesLast}
	}
	voters, known := s.homes.voters[*home]
	if !known {
		voters = s.BirthVoters(s.planner.BirthAt(s.nearest(home)))
		s.homes.voters[*home] = voters
	}
	return voters
}

// nearest counts a node that is only out for a moment, since a group will have a successor for that long.
func (s *Service) nearest(home *state.Home) (nearest member.ID) {
	least := float64(homeKm)
	lat, lon := home.Degrees()
	for _, m := range s.catalog.Members() {
		if math.Abs(lat-m.Lat)*kmPerDegree > least {
			continue
		}
		if km := member.Kilometres(lat, lon, m.Lat, m.Lon); km < least && m.Standing == member.Active && !s.mesh.Health.Lost(m.ID) {
			nearest, least = m.ID, km
		}
	}
	return nearest
}

// votersInBulk spreads the groups that have no home here over the regionals. They will follow their callers.
func (s *Service) votersInBulk(archive *state.Archive) []state.VoterID {
	if voters := s.votersAtHome(archive); voters != nil {
		return voters
	}
	regionals := s.planner.SystemVoters(s.mesh.Rand.Uint64(), 3)
	if regionals == nil {
		return nil
	}
	drawn := s.catalog.Member(regionals[0])
	return s.votersNear(state.HomeAt(drawn.Lat, drawn.Lon))
}
