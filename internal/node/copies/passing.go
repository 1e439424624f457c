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

// A passerBy is a player, or one of the many sessions of a game server. Those are known by the version in their tokens.
type passerBy struct {
	group       state.Group
	player      string
	nextVersion uint64
}

func passerByWith(c *route.Call, past *state.Past) passerBy {
	if player := c.Player(); player != "" {
		return passerBy{group: c.Group, player: player}
	}
	return passerBy{group: c.Group, nextVersion: past.NextVersion}
}

// passersBy has those who have written here lately, in two generations of keepUnused.
type passersBy struct {
	newer, older map[passerBy]bool
	until        time.Duration
}

func (p *passersBy) has(who passerBy) bool { return p.newer[who] || p.older[who] }

func (p *passersBy) add(who passerBy, now time.Duration, most int) {
	if now >= p.until || len(p.newer) >= most {
		*p = passersBy{map[passerBy]bool{}, p.newer, now + keepUnused}
	}
	p.newer[who] = true
}

// InPassing reports whether a call that an owner has answered is too little cause for a site. A caller's second never is.
func (k *Keeper) InPassing(c *route.Call, a *route.Answer) bool {
	lostTouch := c.Causal.Past.NextVersion > 0 && a.Version >= c.Causal.Past.NextVersion+leastMissed
	if a.Level != call.Causal || a.Saved == 0 || !lostTouch || k.Has(c.Group) || k.places.Far(c.Group, a.Token.Route) {
		return false
	}
	known := k.passersBy.has(passerByWith(c, &c.Causal.Past))
	k.passersBy.add(passerByWith(c, &a.Token.Past), k.Now(), k.limits.Copies)
	return !known
}
