package core

import (
	"time"

	"tagalong/internal/node/turn"
)

// A commit waits for the farthest seat of the nearest quorum. The owner and the nearer seats have time to spare,
// in which other calls may come and share their syncs and their frames. A wrong estimate costs only a few milliseconds.

// ownerSpares is zero unless the latest write is an ordinary one, which leaves before it is synced.
func (r *Replica) ownerSpares() time.Duration {
	l := r.lead
	if l.synced == nil || l.handed || l.change != nil || !r.claimsSuffice() || r.sendable().Stamp != r.Header.Stamp {
		return 0
	}
	return r.quorumTrip(len(r.Header.Config.Seats) / 2)
}

// seatSpares is how much longer than a seat's answer to an update the owner's quorum will take.
// A read that no caller waits for can spare enough to ride on other frames, but less than leisure, since a copy's proof ages meanwhile.
func (r *Replica) seatSpares(k *link, u *update) time.Duration {
	l, needed := r.lead, len(r.Header.Config.Seats)/2
	switch {
	case u.Lazy && u.Bare:
		return 2 * turn.Tick
	case u.Lazy, needed < 2, len(u.PendingCalls) > 0, l.handed, l.change != nil, !r.Header.Settled():
		return 0
	}
	return turn.Grace(r.quorumTrip(needed) - r.table.Health.RoundTrip(k.seat.Node))
}

// hastenOpening has no gap delay a caller that waits for a ballot's first write, as at a birth. It has waited for a sync or an election already.
func (r *Replica) hastenOpening(k *link) {
	t, l := r.table, r.lead
	if l.opened && l.committed == nothingCommitted && l.awaited() != nil {
		t.Links.Ring(k.seat.Node)
		t.SkipGaps(r.quorumTrip(len(r.Header.Config.Seats)/2) + 2*t.UsualSync() + turn.Gap)
	}
}
