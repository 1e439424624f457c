package intake

import (
	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/node/quota"
)

// A player that holds over one part in heavyShare may lose room to a claim.
const heavyShare = 256

// A Pool bounds what calls hold while they wait, and keeps the last of it for the groups and players that hold little.
type Pool struct {
	Limit   int
	Reserve int // the least that busy groups leave to the others. The pool may pass its Limit by that much

	used    quota.Sum // of the claims
	busy    quota.Sum // what the groups with over a quarter of the Limit hold
	groups  [buckets]int
	players map[int]int // not in buckets, or a crowd would have one with each newcomer
	heavy   map[int]int // those of them that may outweigh a claim
}

// PoolOfBytes has room for the largest call beside busy groups, though its player may take only half of what they leave.
func PoolOfBytes(limit int) Pool { return Pool{Limit: limit, Reserve: 3 * call.MaxArgumentBytes} }

// Share makes one pool of all lanes' that have the name.
func (p *Pool) Share(name string, share func(string, *quota.Sum)) {
	share(name, &p.used)
	share(name+" of busy groups", &p.busy)
}

// A Claim is a call's part of a Pool.
type Claim struct {
	group  uint16
	player int // a hash, or zero for none
	size   int
}

// ClaimOf gives the claim of a call, whose player is empty if it has none.
func ClaimOf(group call.Group, player string, size int) Claim {
	c := Claim{group: bucket(group.Function, group.Name), size: size}
	if player != "" {
		c.player = int(xxhash.Sum64String(player) | 1)
	}
	return c
}

// Take reports whether there was room. A player's share is less than a group's, so that one can't shut the others out of a group.
func (p *Pool) Take(c Claim) bool {
	if used := p.Used(); used >= p.extent() || p.Busy(c) && used >= p.Limit/4*3 || c.player != 0 && used > 0 && used+c.size > p.ceiling(c) {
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
	busy := p.busy.Total()
	if busy == 0 || p.Busy(c) || held > p.Limit/4/callerShare {
		return of(p.Limit)
	}
	// Busy groups alone pass most ceilings, so what they leave counts as a pool of its own.
	return max(of(p.Limit), busy+of(p.extent()-busy))
}

// extent is how full any claim may find the pool.
func (p *Pool) extent() int { return max(p.Limit, min(p.busy.Total(), p.Limit)+p.Reserve) }

// MustGiveWay reports whether the pool is nearly full, and a claim's player holds more than it could now take. The heavy go first.
// Claims that end for that keep room free for those who hold little, in whichever lane.
func (p *Pool) MustGiveWay(c Claim) bool {
	used := p.Used()
	if used <= p.Limit-p.Limit/32 || c.player == 0 {
		return false
	}
	return (len(p.heavy) == 0 || p.heavy[c.player] > 0) && used > p.ceiling(Claim{c.group, c.player, 0})
}

// Busy reports whether the claim's group holds so much that the last quarter is closed to it. One call never does.
func (p *Pool) Busy(c Claim) bool { return p.groups[c.group] > max(p.Limit/4, p.Reserve/2) }

// Outweighing gives the player that holds most, and how much, if it should lose room to a claim. Otherwise held is zero.
func (p *Pool) Outweighing(c Claim) (player, held int) {
	for other, theirs := range p.heavy {
		if theirs > held || theirs == held && other < player {
			player, held = other, theirs
		}
	}
	if held <= quota.Outweighs(p.players[c.player]+c.size) {
		return 0, 0
	}
	return player, held
}

// IsOf reports whether the claim is of a player that Outweighing has given.
func (c Claim) IsOf(player int) bool { return int(c.player) == player }

// Size is how much of a Pool the claim takes.
func (c Claim) Size() int { return c.size }

// Give undoes Take.
func (p *Pool) Give(c Claim) { p.add(c, -c.size) }

// Used is the sum of the claims.
func (p *Pool) Used() int { return p.used.Total() }

func (p *Pool) add(c Claim, n int) {
	p.used.Add(n)
	if p.groups[c.group] > p.Limit/4 {
		p.busy.Add(-p.groups[c.group])
	}
	if p.groups[c.group] += n; p.groups[c.group] > p.Limit/4 {
		p.busy.Add(p.groups[c.group])
	}
	if p.players == nil {
		p.players, p.heavy = map[int]int{}, map[int]int{}
	}
	held := p.players[c.player] + n
	if p.players[c.player] = held; held == 0 {
		delete(p.players, c.player)
	}
	if c.player != 0 && held > p.Limit/heavyShare {
		p.heavy[c.player] = held
	} else {
		delete(p.heavy, c.player)
	}
}
