package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

// SiteVersion gives the version that a read of this node's site would show, if it would be answered here.
func (k *Keeper) SiteVersion(group state.Group) (version uint64, open bool) {
	r := k.copies[group]
	if r == nil || r.level != call.Causal {
		return 0, false
	}
	header, _ := r.shown()
	return header.Version, r.Header.Exists()
}

// KeyEnded reports whether a read of this node's site may find that a key has ended within some time, which no version shows.
// An owner that is in reach is given a while to remove the key, and so raise the version.
func (k *Keeper) KeyEnded(group state.Group, within time.Duration) bool {
	const ownersWhile = time.Second
	r, now := k.copies[group], k.Time.Now()
	if r == nil {
		return false
	}
	from, to := now.Add(-within).UnixMilli(), now.UnixMilli()
	if !r.ownerOutOfReach() {
		to -= ownersWhile.Milliseconds()
	}
	header, keys := r.shown()
	return header.Wake != 0 && max(header.Wake, from) <= to && state.MayEndBetween(keys, from, to)
}

// CutOff reports whether this node has a copy that has lost its owner.
func (k *Keeper) CutOff(group state.Group) bool {
	r := k.copies[group]
	return r != nil && r.ownerOutOfReach()
}

// Watched says that a watch waits here, so that the site isn't dropped as unused.
func (k *Keeper) Watched(group state.Group) {
	if r := k.copies[group]; r != nil && r.level == call.Causal {
		r.wantedUntil = k.Now() + keepUnused
	}
}
