package copies

import (
	"time"

	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// openWithin is the longest that an answer waits for a site to open.
const openWithin = 500 * time.Millisecond

type awaited struct {
	until time.Duration
	then  func()
}

// AwaitSite calls then once this node could serve a causal group alone, or by the deadline. A site opens a commit and a snapshot
// after its first call is answered, so without this a caller could be left at a cut-off node that has just served it and now can't.
func (k *Keeper) AwaitSite(group state.Group, deadline time.Duration, then func()) {
	if r := k.copies[group]; r != nil && r.opens() {
		r.awaitOpening(min(deadline, k.Now()+openWithin), then)
	} else {
		then()
	}
}

func (r *replica) awaitOpening(until time.Duration, then func()) {
	k := r.keeper
	if len(r.opening) == 0 {
		k.opening = append(k.opening, r)
	}
	r.opening = append(r.opening, awaited{until, then})
}

// opens reports whether the site is on its way to being open.
func (r *replica) opens() bool {
	return !r.dropped && !r.ownerOutOfReach() && !r.closed && r.site != nil && r.site.spool == nil
}

func (r *replica) releaseAwaited() (more bool) {
	turn.Visit(&r.opening, func(a awaited) bool {
		waits := r.opens() && r.keeper.Now() < a.until
		if !waits {
			r.keeper.Later(a.then)
		}
		return waits
	})
	return len(r.opening) > 0
}
