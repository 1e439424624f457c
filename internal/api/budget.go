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
	// One that holds muchBytes has nobody closed.
	// No claim counts for more, so a first one of any size may fill three quarters.
	muchBytes = 8 * modestBytes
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

// A budget bounds bytes in use. When it is short, that costs those who hold most: they are refused first, and may lose waiting calls, watches or a connection.
type budget struct {
	what     string // fills it
	lasts    bool   // what fills it is asked for again once it has been evicted
	limit    int64
	used     atomic.Int64
	refusals players.Streak

	owed atomic.Int64 // by all stakes

	mu      sync.Mutex
	held    map[payer]int
	stakes  map[stakeholder]stake
	tenures map[payer]stake // what each player has on all its connections, so that a new one begins no new grace
	burdens burdens         // unless it lasts
	evicted int             // bytes on closed connections, and of calls that are to end. They count until they are given back

	ofCalls, ofConnections search
}

// A stakeholder is a payer on one connection, or on none if no close would free its bytes. For a player, those are its calls in flight, or its watches.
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

// A stake is what an eviction could free.
type stake struct {
	bytes  int
	since  time.Time // on a connection
	closed bool
	// Of calls: the bytes that they are to give up, and those of the ones that have been told to end.
	owed, ending int
}

// take reserves n bytes. One request may exceed an empty budget, or a small node could never take a large one.
func (b *budget) take(who stakeholder, n int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit, used := int(b.limit), int(b.used.Load())
	held, claim := who.weigh(b.held[who.payer]), who.weigh(n)
	ceiling := quota.Ceiling(limit, (held+min(claim, muchBytes))/modestBytes, who.steps())
	// What has been evicted is about to be free, so some of the budget is lent against it.
	loan := limit / 4
	if held >= muchBytes {
		loan /= 2
	}
	for used > 0 && used+n-min(b.evicted, loan) > ceiling {
		if b.evicted >= loan || !b.evictFor(who, held, claim) {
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
		b.held, b.stakes, b.tenures = map[payer]int{}, map[stakeholder]stake{}, map[payer]stake{}
	}
	held := b.held[who.payer] + n
	if held == 0 {
		delete(b.held, who.payer)
	} else {
		b.held[who.payer] = held
	}
	if max(held, held-n) > modestBytes && who.role == player && !b.lasts {
		b.burdens.note(who.name, held)
	}
	if who.conn == nil && who.role != player {
		return
	}
	s := b.stakes[who]
	switch {
	case who.conn == nil:
		if n < 0 && s.owed+s.ending > 0 {
			b.settle(&s, -n)
		}
	case who.role == player:
		all := b.tenures[who.payer]
		if all.bytes == 0 {
			all.since = time.Now()
		}
		s.since = all.since
		grow(b.tenures, who.payer, all, n)
	case s.bytes == 0:
		s.since = time.Now()
	}
	if s.closed {
		b.evicted += n
	}
	grow(b.stakes, who, s, n)
}

// grow stores a stake with n bytes more, or forgets it if it has none left.
func grow[K comparable](stakes map[K]stake, key K, s stake, n int) {
	if s.bytes += n; s.bytes == 0 {
		delete(stakes, key)
	} else {
		stakes[key] = s
	}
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

// spares reports whether there is one more for a player that has so many. The last are for those who have few.
func (c *counter) spares(held int64) bool {
	return c.used.Load() <= int64(quota.Ceiling(int(c.limit), int(held), 2))
}

func (c *counter) give(n int64) { c.used.Add(-n) }
