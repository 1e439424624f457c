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
	used, unit := p.Used(), max(p.Limit/callerShare>>7, 2) // so that a player with a caller's share is at the last step
	if greedyGroup := p.groups[c.group] > p.Limit/4; used >= p.Limit || greedyGroup && used >= p.Limit/4*3 {
		return false
	}
	if c.player != nobody && used > 0 && used+c.size > quota.Ceiling(p.Limit, (p.players[c.player]+c.size)/unit, 8) {
		return false
	}
	p.add(c, c.size)
	return true
}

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
	p.groups[c.group] += n
	p.players[c.player] += n
}
