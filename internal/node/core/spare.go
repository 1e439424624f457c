package core

import (
	"time"

	"tagalong/internal/node/turn"
)

// A commit waits for the farthest voter of the nearest quorum. The owner and the nearer voters have time to spare,
// in which other calls may come and share their syncs and their frames. A wrong estimate costs only a few milliseconds.

// ownerSpares is zero unless the latest write is an ordinary one, which leaves before it is synced.
func (r *Replica) ownerSpares() time.Duration {
	l := r.lead
	if l.synced == nil || l.handed || l.change != nil || !r.unconfirmedSuffice() || r.sendable().Position != r.Header.Position {
		return 0
	}
	return r.quorumTrip(len(r.Header.Config.Voters) / 2)
}

// placeSpares is how much longer than a voter's answer to an update the owner's quorum will take.
// A read that no caller waits for can spare enough to ride on other frames, but less than a lazy one, since a copy's proof ages meanwhile.
func (r *Replica) placeSpares(k *link, u *update) time.Duration {
	l, needed := r.lead, len(r.Header.Config.Voters)/2
	switch {
	case u.Lazy && u.Bare:
		return 2 * turn.Tick
	case u.Lazy, needed < 2, len(u.PendingCalls) > 0, l.handed, l.change != nil, !r.Header.Settled():
		return 0
	}
	return turn.Grace(r.quorumTrip(needed) - r.table.Health.RoundTrip(k.voter.Node))
}
