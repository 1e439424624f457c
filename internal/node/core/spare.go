package core

import (
	"slices"
	"time"
)

// A commit waits for the farthest seat of the nearest quorum. The owner and the nearer seats have time to spare,
// in which other calls may come and share their syncs. A wrong estimate costs only a few milliseconds.

// ownerSpares is zero unless the latest write is an ordinary one, which leaves before it is synced.
func (r *Replica) ownerSpares() time.Duration {
	l := r.lead
	if l.synced == nil || l.handed || l.change != nil || !r.claimsSuffice() || r.sendable().Stamp != r.Header.Stamp {
		return 0
	}
	return r.quorumTrip(len(r.Header.Config.Seats) / 2)
}

// followerSpares is how much longer than this seat's answer the owner's quorum will take.
func (r *Replica) followerSpares(u *update) time.Duration {
	t, config, owner := r.table, &u.Header.Config, u.Ballot.Owner
	needed := len(config.Seats) / 2
	if needed < 2 || len(u.Errands) > 0 || u.Piece != nil || !u.Header.Settled() {
		return 0
	}
	trips := make([]time.Duration, 0, 4)
	for _, seat := range config.Seats {
		if seat.Node != owner {
			trips = append(trips, t.Geography.RoundTrip(owner, seat.Node))
		}
	}
	slices.Sort(trips)
	return trips[needed-1] - t.RoundTrip(owner)
}
