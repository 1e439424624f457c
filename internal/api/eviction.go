package api

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/node/quota"
)

const (
	// evictionGrace is how long a token may hold bytes without a break, before others may have its connection closed for them.
	evictionGrace = time.Second
	// searchLasts spares a run of refusals a search each.
	searchLasts = 50 * time.Millisecond
)

// A search is what the last look for someone to evict has found.
type search struct {
	largest int // the weight of the largest holder
	at      time.Time
}

func (s search) rulesOut(weight int, now time.Time) bool {
	return now.Sub(s.at) < searchLasts && s.largest <= weight
}

// evictFor frees room that a larger holder has. Waiting calls go first, since their connections can stay.
func (b *budget) evictFor(who stakeholder, held, claim int) bool {
	now := time.Now()
	heavy := max(quota.Outweighs(b.weightOf(who.payer, held+claim, now)), modestBytes)
	if b.evictCalls(heavy, now) {
		return true
	}
	if who.role == 0 {
		heavy = 2 * (held + claim)
	}
	return held < muchBytes && b.evictConnection(heavy, now)
}

// weightOf gives what a payer weighs with so many bytes, which have been weighed. Its past counts only beside more than a modest holding.
func (b *budget) weightOf(p payer, bytes int, now time.Time) int {
	if bytes <= modestBytes {
		return bytes
	}
	return bytes + b.burdens.weight(p, now)
}

// evictCalls asks those players that hold most, if that is more than so much, to end calls for half of it.
// It goes on for a sixty-fourth of the budget, so that searches are few.
func (b *budget) evictCalls(above int, now time.Time) bool {
	if b.ofCalls.rulesOut(above, now) {
		return false
	}
	type holder struct {
		stakeholder
		weight, bytes, inCalls int
	}
	var heavy []holder
	b.ofCalls = search{at: now}
	for who, s := range b.stakes {
		if going := s.owed + s.ending; who.conn == nil && s.bytes > going {
			bytes := b.held[who.payer] - going
			weight := b.weightOf(who.payer, bytes, now)
			if b.ofCalls.largest = max(b.ofCalls.largest, weight); weight > above {
				heavy = append(heavy, holder{who, weight, bytes, s.bytes - going})
			}
		}
	}
	slices.SortFunc(heavy, func(x, y holder) int { return cmp.Compare(y.weight, x.weight) })
	enough := b.evicted + int(b.limit/64)
	for _, h := range heavy {
		s, half := b.stakes[h.stakeholder], min(h.bytes/2, h.inCalls)
		if b.lasts { // or it would hold less than others, and have them evicted in turn
			half = min(half, h.bytes-above)
		}
		s.owed += half
		b.owed.Add(int64(half))
		if b.stakes[h.stakeholder], b.evicted = s, b.evicted+half; b.evicted >= enough {
			break
		}
	}
	return len(heavy) > 0
}

// collect reports whether a waiting call of n bytes must end, for room that its player owes.
func (b *budget) collect(who stakeholder, n int) bool {
	if b.owed.Load() == 0 {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.stakes[who]
	paid := min(s.owed, n)
	if paid == 0 {
		return false
	}
	s.owed, s.ending = s.owed-paid, s.ending+n
	b.owed.Add(-int64(paid))
	b.stakes[who], b.evicted = s, b.evicted+n-paid
	return true
}

// settle counts n bytes that are given back against what has been asked of a stake.
func (b *budget) settle(s *stake, n int) {
	ended := min(n, s.ending)
	paid := min(n-ended, s.owed)
	s.ending, s.owed, b.evicted = s.ending-ended, s.owed-paid, b.evicted-ended-paid
	b.owed.Add(-int64(paid))
}

// evictConnection closes the fullest connection of the largest holder, if that weighs more than so much. A server or an operator must hold much.
func (b *budget) evictConnection(above int, now time.Time) bool {
	if b.ofConnections.rulesOut(above, now) {
		return false
	}
	type holder struct {
		bytes   int
		fullest stakeholder
	}
	var victim stakeholder
	holders := map[payer]holder{}
	b.ofConnections = search{at: now}
	for who, s := range b.stakes {
		if who.conn == nil || s.closed || who.role != 0 && now.Sub(s.since) < evictionGrace {
			continue
		}
		h := holders[who.payer]
		if h.bytes += s.bytes; s.bytes > b.stakes[h.fullest].bytes {
			h.fullest = who
		}
		holders[who.payer] = h
		if weighed := b.weightOf(who.payer, who.weigh(h.bytes), now); weighed >= b.ofConnections.largest && (weighed > muchBytes || who.role == 0 || who.role == player) {
			b.ofConnections.largest, victim = weighed, h.fullest
		}
	}
	if b.ofConnections.largest <= above {
		return false
	}
	s := b.stakes[victim]
	s.closed = true
	b.stakes[victim], b.evicted = s, b.evicted+s.bytes
	go victim.conn.tcp.Abort()
	return true
}
