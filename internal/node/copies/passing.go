package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A caller that has moved on may write once more to a group that it no longer follows, to take its leave. A site for that write
// would cost a snapshot and two minutes of updates, and serve no call. See journal/decisions/storage/sites-for-passers-by.md.

// leastMissed is how many writes a caller must have missed, for its group to count as busy with others.
const leastMissed = 8

type passerBy struct {
	group  state.Group
	player string
}

// passersBy has those who have written here lately, in two generations of keepUnused.
type passersBy struct {
	newer, older map[passerBy]bool
	until        time.Duration
}

// add reports whether the caller is new.
func (p *passersBy) add(who passerBy, now time.Duration, most int) bool {
	if now >= p.until || len(p.newer) >= most {
		*p = passersBy{map[passerBy]bool{}, p.newer, now + keepUnused}
	}
	known := p.newer[who] || p.older[who]
	p.newer[who] = true
	return !known
}

// InPassing reports whether a call that an owner has answered is too little cause for a site. A caller's second never is.
func (k *Keeper) InPassing(c *route.Call, a *route.Answer) bool {
	lostTouch := c.Past.NextVersion > 0 && a.Version >= c.Past.NextVersion+leastMissed
	if a.Level != call.Causal || a.Saved == 0 || !lostTouch || k.Has(c.Group) || k.places.Far(c.Group, a.Token.Route) {
		return false
	}
	return k.passersBy.add(passerBy{c.Group, c.Player()}, k.Now(), k.limits.Copies)
}
