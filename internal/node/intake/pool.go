package intake

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/quota"
)

// A Pool bounds what calls hold while they wait, and keeps the last of it for the groups and players that hold little.
type Pool struct {
	Limit int
	Sum   quota.Sum // of the claims

	busy    int // what the busy groups hold
	groups  [buckets]int
	players [buckets + 1]int // the last is nobody's
}

// A Claim is a call's part of a Pool.
type Claim struct {
	group, player uint16
	size          int
}

// ClaimOf gives the claim of a call, whose player is empty if it has none.
func ClaimOf(group call.Group, player string, size int) Claim {
	return Claim{bucket(group.Function, group.Name), playerBucket(player), size}
}

// Take reports whether there was room. A player's share is less than a group's, so that one can't shut the others out of a group.
func (p *Pool) Take(c Claim) bool {
	if used := p.Used(); used >= p.Limit || p.Busy(c) && used >= p.Limit/4*3 || c.player != nobody && used > 0 && used+c.size > p.ceiling(c) {
		return false
	}
	p.add(c, c.size)
	return true
}

// ceiling is how full a player's claim may make the pool.
func (p *Pool) ceiling(c Claim) int {
	held := p.players[c.player]
	of := func(room int) int {
		unit := max(room/callerShare>>7, 2) // so that a player with a caller's share is at the last step
		return quota.Ceiling(room, (held+c.size)/unit, 8)
	}
	if p.busy == 0 || p.Busy(c) || held > p.Limit/4/callerShare {
		return of(p.Limit)
	}
	// Busy groups alone pass most ceilings, so what they leave counts as a pool of its own.
	return max(of(p.Limit), p.busy+of(p.Limit-p.busy))
}

// Busy reports whether the claim's group holds so much that the last quarter is closed to it.
func (p *Pool) Busy(c Claim) bool { return p.groups[c.group] > p.Limit/4 }

// Outweighing gives the player that holds most, and how much, if it should lose room to a claim. Otherwise held is zero.
func (p *Pool) Outweighing(c Claim) (player, held int) {
	// Players share buckets, so in an honest crowd some hold several times the mean.
	if held = slices.Max(p.players[:buckets]); held <= max(quota.Outweighs(p.players[c.player]+c.size), 4*p.Limit/buckets) {
		return 0, 0
	}
	return slices.Index(p.players[:], held), held
}

// IsOf reports whether the claim is of a player that Outweighing has given.
func (c Claim) IsOf(player int) bool { return int(c.player) == player }

// Size is how much of a Pool the claim takes.
func (c Claim) Size() int { return c.size }

// Give undoes Take.
func (p *Pool) Give(c Claim) { p.add(c, -c.size) }

// Used is the sum of the claims.
func (p *Pool) Used() int { return p.Sum.Total() }

func (p *Pool) add(c Claim, n int) {
	p.Sum.Add(n)
	if p.Busy(c) {
		p.busy -= p.groups[c.group]
	}
	if p.groups[c.group] += n; p.Busy(c) {
		p.busy += p.groups[c.group]
	}
	p.players[c.player] += n
}
