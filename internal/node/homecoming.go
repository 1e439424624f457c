package node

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
func (n *Node) votersAtHome(archive *state.Archive) []state.VoterID {
	if !archive.Exact || archive.Home == nil {
		return nil
	}
	return n.votersNear(archive.Home)
}

func (n *Node) votersNear(home *state.Home) []state.VoterID {
	if n.config.Policy == placement.Regional {
		return nil
	}
	if now := n.mesh.Now(); now >= n.homes.until {
		n.homes = homes{map[state.Home][]state.VoterID{}, now + homesLast}
	}
	voters, known := n.homes.voters[*home]
	if !known {
		voters = n.voters(n.planner.BirthAt(n.nearest(home)))
		n.homes.voters[*home] = voters
	}
	return voters
}

// nearest counts a node that is only out for a moment, since a group will have a successor for that long.
func (n *Node) nearest(home *state.Home) (nearest member.ID) {
	least := float64(homeKm)
	lat, lon := home.Degrees()
	for _, m := range n.catalog.Members() {
		if math.Abs(lat-m.Lat)*kmPerDegree > least {
			continue
		}
		if km := member.Kilometres(lat, lon, m.Lat, m.Lon); km < least && m.Standing == member.Active && !n.mesh.Health.Lost(m.ID) {
			nearest, least = m.ID, km
		}
	}
	return nearest
}

// votersInBulk spreads the groups that have no home here over the regionals. They will follow their callers.
func (n *Node) votersInBulk(archive *state.Archive) []state.VoterID {
	if voters := n.votersAtHome(archive); voters != nil {
		return voters
	}
	regionals := n.planner.SystemVoters(n.mesh.Rand.Uint64())
	if regionals == nil {
		return nil
	}
	drawn := n.catalog.Member(regionals[0])
	return n.votersNear(state.HomeAt(drawn.Lat, drawn.Lon))
}

// VotersForLoad keeps a bulk call's new group at its entry, however busy the load makes that: its players will be there.
// It gives nil if the entry has no room, or may own nothing.
func (p places) VotersForLoad() []state.VoterID {
	if p.config.Policy == placement.Regional || p.lane().Table.Store.Voters > p.config.voters() {
		return nil
	}
	return p.voters(p.planner().BirthAt(p.mesh.Self))
}
