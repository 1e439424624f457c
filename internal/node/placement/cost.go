package placement

import (
	"cmp"
	"math"
)

// A layout's cost is the mean delay of its calls in milliseconds, plus missCost for each call that is late.
const (
	jitter       = 0.4  // what a gauge leaves out of a round trip
	tail         = 2.0  // a call this much further inside its allowance is e times less likely to be late
	missCost     = 1000 // one call in a thousand late is as bad as all being 1 ms slower
	overdueCost  = 10   // of each millisecond that a call is late by
	forwardCost  = 5    // of a call that enters elsewhere: it queues at one more node, twice
	voterCost    = 0.6  // the messages and syncs of one more voter
	regionalCost = 0.6  // of a voter on a regional, which thirty edges share
	twinCost     = 0.1  // of a voter that shares its domain, so that a wider spread wins a tie
	smallCost    = 1.0  // of an owner with no capacity to speak of
)

func callCost(ms, allowance float64) float64 {
	return ms + missCost*math.Exp(min(0, ms-allowance)/tail) + overdueCost*max(0, ms-allowance)
}

// trips are the round trips from one node to each voter of a layout.
type trips [maxVoters]float64

func (p *Planner) tripsFrom(n *node, l *layout) (t trips) {
	for i, voter := range l.nodes() {
		t[i] = p.roundTrip(n, voter)
	}
	return t
}

const nobody = -1

// quorum is a layout at work: one voter leads, and one may be silent.
type quorum struct {
	*waits
	size, leader, out int
	trips             trips   // from the leader
	bid               float64 // the time of a successor's first commit, which most calls in an outage are
}

func (p *Planner) quorumOf(l *layout, leader, out int) quorum {
	q := quorum{waits: &p.waits, size: l.size, leader: leader, out: out, trips: p.tripsFrom(l.voters[leader], l)}
	if leader != 0 {
		// Each voter waits for the other's promise, so a bid goes round the triangle of the three.
		first, second := q.nearest(&q.trips)
		q.bid = (q.trips[first] + p.roundTrip(l.voters[first], l.voters[second]) + q.trips[second]) / 2
	}
	return q
}

// nearest gives the followers that answer first and that complete a quorum, given when each does. With three voters they are one.
func (q *quorum) nearest(times *trips) (first, last int) {
	first, last = -1, -1
	for i, ms := range times[:q.size] {
		switch {
		case i == q.leader || i == q.out:
		case first < 0 || ms < times[first]:
			first, last = i, first
		case last < 0 || ms < times[last]:
			last = i
		}
	}
	if q.size <= 3 {
		return first, first
	}
	return first, last
}

// heard is when enough followers have answered, given when each does.
func (q *quorum) heard(times *trips) float64 {
	if _, last := q.nearest(times); last >= 0 {
		return times[last]
	}
	return never
}

// delay is the time of a call from an entry that has the given trips.
func (q *quorum) delay(entry *trips) float64 {
	hop := entry[q.leader]
	if q.leader != 0 {
		return hop + q.bid + q.overhead
	}
	commit := q.heard(&q.trips)
	if hop == 0 || hop+commit < q.shortcutFrom {
		return hop + commit + q.overhead
	}
	var votes trips
	for i := range q.size {
		votes[i] = (hop + q.trips[i] + entry[i]) / 2
	}
	return min(hop+commit, max(hop, q.heard(&votes))) + q.overhead
}

// delayFrom is the time of a call while every voter is up.
func (p *Planner) delayFrom(entry *node, l *layout) float64 {
	q, from := p.quorumOf(l, 0, nobody), p.tripsFrom(entry, l)
	return q.delay(&from)
}

// delay is the mean of that.
func (p *Planner) delay(l *layout, d *demand) (ms float64) {
	for _, c := range d.callers() {
		ms += c.share * p.delayFrom(c.entry, l)
	}
	return ms
}

// cost is the expected cost of a call, over all being well, each edge among the voters being out, and the caller's own cell being out.
func (s *search) cost(l *layout, d *demand) float64 {
	owner, allowance, outageShare := l.owner(), s.allowance(), s.conditions.OutageShare
	total := voterCost*float64(l.size) + smallCost*owner.smallness + s.domainCost(l)
	for _, n := range l.nodes() {
		if total += twinCost * float64(l.inDomainOf(n)-1); !n.edge {
			total += regionalCost
		}
	}
	if l.backstop != nil {
		total += voterCost + regionalCost
	}
	well, ownerless := s.quorumOf(l, 0, nobody), s.quorumOf(l, 1, 0)
	for _, c := range d.callers() {
		from := s.tripsFrom(c.entry, l)
		usual := callCost(well.delay(&from), allowance)
		cost := usual
		if c.entry != owner {
			cost += forwardCost
		}
		if c.entry.edge && !l.has(c.entry) {
			cost += outageShare * (callCost(s.detour(c.entry, l, &well), allowance) - usual)
		}
		for out, n := range l.nodes() {
			q := well
			if q.out = out; out == 0 {
				q = ownerless
			}
			if n.edge && n == c.entry {
				cost += outageShare * (callCost(s.detour(n, l, &q), allowance) - usual)
			} else if n.edge {
				cost += outageShare * (callCost(q.delay(&from), allowance) - usual)
			}
		}
		total += c.share * cost
	}
	return total
}

// detour is the time of a call from a cell whose edge is out, through its clients' standby.
func (p *Planner) detour(cell *node, l *layout, q *quorum) float64 {
	standby := cmp.Or(p.atlas().standbyOf(cell), l.voters[q.leader])
	from := p.tripsFrom(standby, l)
	return p.roundTrip(cell, standby) + q.delay(&from) + jitter
}
