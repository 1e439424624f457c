package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// SiteVersion gives about the version that a read of this node's site would show, if the group has a site here.
func (k *Keeper) SiteVersion(group state.Group) (version uint64, open bool) {
	r := k.copies[group]
	if r == nil || r.site == nil || r.site.spool == nil {
		return 0, false
	}
	return r.Header.Version + uint64(len(r.site.spool.writes)), true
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
