package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// SiteVersion gives about the version that a read of this node's site would show, if it would be answered here.
func (k *Keeper) SiteVersion(group state.Group) (version uint64, open bool) {
	r := k.copies[group]
	if r == nil || r.level != call.Causal {
		return 0, false
	}
	if r.site == nil || r.site.spool == nil { // see serveUnopened
		return r.Header.Version, r.ownerOutOfReach()
	}
	return r.Header.Version + uint64(len(r.site.spool.writes)), true
}

// KeyEnded reports whether a read of this node's site may find that a key has ended within some time, which no version shows.
// An owner that is in reach is given a while to remove the key, and so raise the version.
func (k *Keeper) KeyEnded(group state.Group, within time.Duration) bool {
	const ownersWhile = time.Second
	r, now := k.copies[group], k.Health.Time()
	if r == nil {
		return false
	}
	from, to := now.Add(-within).UnixMilli(), now.UnixMilli()
	if !r.ownerOutOfReach() {
		to -= ownersWhile.Milliseconds()
	}
	keys, wake := state.Keys(r), r.Header.Wake
	if s := r.site; s != nil && s.spool != nil && len(s.spool.writes) > 0 && !r.holdsLateWrites() {
		v, shown := r.viewFor(false)
		view := r.extend(v, shown.At)
		keys, wake = view, view.Header.Wake
	}
	return wake != 0 && max(wake, from) <= to && state.MayEndBetween(keys, from, to)
}

// Watched says that a watch waits here. The site would otherwise push its writes at leisure until the owner had told it so,
// and be dropped as unused.
func (k *Keeper) Watched(group state.Group) {
	if r := k.copies[group]; r != nil {
		r.hear(&route.Answer{Watched: true})
		if r.level == call.Causal {
			r.wantedUntil = k.Now() + keepUnused
		}
	}
}
