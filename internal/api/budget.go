package api

import (
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/call"
	"tagalong/internal/node/quota"
)

const (
	// A player that holds less than modestBytes of a budget may take the last of it. A server or the admin counts as several.
	modestBytes  = 32 << 10
	serverWeight = 4
	// One that holds muchBytes has nobody closed, and may be closed itself.
	// No claim counts for more, so a first one of any size may fill three quarters.
	muchBytes = 8 * modestBytes
	// evictionGrace is how long a token's connection may hold bytes without a break, before others may have it closed for them.
	evictionGrace = time.Second
	// searchLasts spares a run of refusals a search each.
	searchLasts = 50 * time.Millisecond
)

// A payer is whom memory is charged to: a player, a credential, or one connection with no standing token.
type payer struct {
	role     role
	name     string
	stranger *clientConn
}

// weigh gives what a player would hold in this payer's place.
func (p payer) weigh(bytes int) int {
	if p.role&(admin|gameServer) != 0 {
		return bytes / serverWeight
	}
	return bytes
}

// A budget bounds bytes in use. When it is short, that costs those who hold most: they are refused first, and may lose a connection.
type budget struct {
	what     string // fills it
	limit    int64
	used     atomic.Int64
	refusals players.Streak

	mu         sync.Mutex
	held       map[payer]int
	stakes     map[stakeholder]stake
	evicted    int // bytes of stakes whose connections have been closed. They count until they are given back
	largest    int // the weight of the holder that the last search found
	searchedAt time.Time
}

// A stakeholder is a payer on one connection, or on none if no close would free its bytes.
type stakeholder struct {
	payer
	conn *clientConn
}

// steps is how far its ceiling may fall.
func (s stakeholder) steps() int {
	switch {
	case s.role == admin && s.conn == nil: // a module or an archive may need all the room that there is
		return 0
	case s.role&(admin|gameServer) != 0:
		return 4
	}
	return 8
}

// A stake is what the close of a connection would free.
type stake struct {
	bytes   int
	since   time.Time
	evicted bool
}

// take reserves n bytes. One request may exceed an empty budget, or a small node could never take a large one.
func (b *budget) take(who stakeholder, n int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit, used := int(b.limit), int(b.used.Load())
	held, claim := who.weigh(b.held[who.payer]), who.weigh(n)
	ceiling := quota.Ceiling(limit, (held+min(claim, muchBytes))/modestBytes, who.steps())
	heavy := 2 * (held + claim)
	if who.role != 0 { // or each newcomer of an honest crowd would have one of its like closed, who then comes back
		heavy = max(heavy, muchBytes)
	}
	// What has been evicted is about to be free, so up to a quarter of the budget is lent against it.
	for used > 0 && used+n-min(b.evicted, limit/4) > ceiling {
		if held >= muchBytes || b.evicted >= limit/4 || !b.evictAbove(heavy) {
			return false
		}
	}
	b.add(who, n)
	return true
}

// takeWithin takes until the budget holds a level, whatever the payer has.
func (b *budget) takeWithin(who stakeholder, n int, level int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	used := b.used.Load()
	if used > 0 && used > level-int64(n) {
		return false
	}
	b.add(who, n)
	return true
}

func (b *budget) give(who stakeholder, n int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.add(who, -n)
}

func (b *budget) add(who stakeholder, n int) {
	if b.used.Add(int64(n)); b.held == nil {
		b.held, b.stakes = map[payer]int{}, map[stakeholder]stake{}
	}
	if held := b.held[who.payer] + n; held == 0 {
		delete(b.held, who.payer)
	} else {
		b.held[who.payer] = held
	}
	if who.conn == nil {
		return
	}
	s := b.stakes[who]
	if s.bytes == 0 {
		s.since = time.Now()
	} else if s.evicted {
		b.evicted += n
	}
	if s.bytes += n; s.bytes == 0 {
		delete(b.stakes, who)
	} else {
		b.stakes[who] = s
	}
}

// evictAbove closes the fullest connection of the largest holder, if that weighs more than so much.
func (b *budget) evictAbove(weight int) bool {
	now := time.Now()
	if now.Sub(b.searchedAt) < searchLasts && b.largest <= weight {
		return false
	}
	type holder struct {
		bytes   int
		fullest stakeholder
	}
	var victim stakeholder
	holders := map[payer]holder{}
	b.largest, b.searchedAt = 0, now
	for who, s := range b.stakes {
		if s.evicted || who.role != 0 && now.Sub(s.since) < evictionGrace {
			continue
		}
		h := holders[who.payer]
		if h.bytes += s.bytes; s.bytes > b.stakes[h.fullest].bytes {
			h.fullest = who
		}
		holders[who.payer] = h
		if weighed := who.weigh(h.bytes); weighed >= b.largest {
			b.largest, victim = weighed, h.fullest
		}
	}
	if b.largest <= weight {
		return false
	}
	s := b.stakes[victim]
	s.evicted = true
	b.stakes[victim], b.evicted = s, b.evicted+s.bytes
	go victim.conn.tcp.Abort()
	return true
}

func (b *budget) errFull() *call.Error {
	return call.Errorf(call.Overloaded, "%s fill the %d MiB that this node has for them", b.what, b.limit>>20)
}

// A counter bounds things that all cost the same.
type counter struct {
	limit int64
	used  atomic.Int64
}

func (c *counter) take(n int64) bool {
	if c.used.Add(n) > c.limit {
		c.give(n)
		return false
	}
	return true
}

func (c *counter) give(n int64) { c.used.Add(-n) }
