package placement

import (
	"cmp"
	"math"
	"slices"

	"tagalong/internal/member"
)

const maxSeats = 5

// layout is a set of seats: the owner, then its successors in order.
type layout struct {
	seats [maxSeats]*node
	size  int
}

func layoutOf(owner *node) layout { return layout{seats: [maxSeats]*node{owner}, size: 1} }

func (l *layout) owner() *node     { return l.seats[0] }
func (l *layout) nodes() []*node   { return l.seats[:l.size] }
func (l *layout) ids() []member.ID { return idsOf(l.nodes()) }
func (l *layout) has(n *node) bool { return slices.Contains(l.nodes(), n) }
func (l *layout) hasRegional() bool {
	return slices.ContainsFunc(l.nodes(), func(n *node) bool { return !n.edge })
}

// complete reports whether l has three or five seats, a regional among them.
func (l *layout) complete() bool { return (l.size == 3 || l.size == 5) && l.hasRegional() }

func (l *layout) add(n *node) {
	l.seats[l.size] = n
	l.size++
}

// Costs that outweigh any delay or distance, so that they are paid only for want of another node.
const (
	sharedMetroCost  = 1e6
	sharedDomainCost = 1e9
)

// inDomainOf counts the seats that would fail together with n.
func (l *layout) inDomainOf(n *node) int {
	count := 0
	for _, seat := range l.nodes() {
		if seat.domain == n.domain {
			count++
		}
	}
	return count
}

// crowding is the cost of seating n in a domain that already has as many seats as it should.
func (l *layout) crowding(n *node, perDomain int) float64 {
	return sharedDomainCost * float64(max(0, l.inDomainOf(n)+1-perDomain))
}

// metroCrowding is the cost of seating n, in a system group, in a metro that already has a seat.
func (l *layout) metroCrowding(n *node) float64 {
	cost := 0.0
	for _, seat := range l.nodes() {
		if seat.metro == n.metro {
			cost += sharedMetroCost
		}
	}
	return cost
}

// A layout's cost is the mean delay of its calls in milliseconds, plus missCost for each call that is late.
const (
	deadline     = 18.0 // what the radio leaves of a player's 30 ms
	overhead     = 2.3  // of a call: syncs, and the jitter that a gauge leaves out
	jitter       = 0.4  // what a gauge leaves out of a round trip
	tail         = 2.0  // a call this much further inside the deadline is e times less likely to be late
	missCost     = 1000 // one call in a thousand late is as bad as all being 1 ms slower
	overdueCost  = 10   // of each millisecond that a call is late by
	outageRate   = 0.02 // the share of time that an edge is out
	forwardCost  = 10   // of a call that enters elsewhere: it queues at one more node, twice
	seatCost     = 0.6  // the messages and syncs of one more voter
	regionalCost = 0.6  // of a seat on a regional, which thirty edges share
	twinCost     = 0.1  // of a seat that shares its domain, so that a wider spread wins a tie
	smallCost    = 1.0  // of an owner with no capacity to speak of
)

func callCost(ms float64) float64 {
	return ms + missCost*math.Exp(min(0, ms-deadline)/tail) + overdueCost*max(0, ms-deadline)
}

// commit is how long the seat at index leader needs to hear from a majority while the one at index out is silent.
func (p *Planner) commit(l *layout, leader, out int) float64 {
	first, second := never, never
	for i, n := range l.nodes() {
		if i != leader && i != out {
			ms := p.roundTrip(l.seats[leader], n)
			first, second = min(first, ms), min(second, max(first, ms))
		}
	}
	if l.size > 3 {
		return second + overhead
	}
	return first + overhead
}

const nobody = -1

// delay is the mean time of a call while every seat is up.
func (p *Planner) delay(l *layout, d *demand) float64 {
	ms := p.commit(l, 0, nobody)
	for _, c := range d.callers() {
		ms += c.share * p.roundTrip(c.entry, l.owner())
	}
	return ms
}

// cost is the expected cost of a call, over all being well, each edge among the seats being out, and the caller's own cell being out.
func (p *Planner) cost(l *layout, d *demand) float64 {
	owner := l.owner()
	total := seatCost*float64(l.size) + smallCost*owner.smallness
	serve := func(chance float64, leader, out int) {
		commit := p.commit(l, leader, out)
		for _, c := range d.callers() {
			ms := p.roundTrip(c.entry, l.seats[leader])
			if out != nobody && c.entry == l.seats[out] {
				ms = p.detour(c.entry, l.seats[leader])
			}
			total += chance * c.share * callCost(commit+ms)
			if out == nobody && c.entry.edge && !l.has(c.entry) {
				total += outageRate * c.share * (callCost(commit+p.detour(c.entry, owner)) - callCost(commit+ms))
			}
		}
	}
	for _, c := range d.callers() {
		if c.entry != owner {
			total += c.share * forwardCost
		}
	}
	calm := 1.0
	for out, n := range l.nodes() {
		total += twinCost * float64(l.inDomainOf(n)-1)
		if !n.edge {
			total += regionalCost
			continue
		}
		calm -= outageRate
		if n == owner {
			serve(outageRate, 1, out)
		} else {
			serve(outageRate, 0, out)
		}
	}
	serve(calm, 0, nobody)
	return total
}

// detour is the round trip from a cell whose edge is out, through its clients' standby, to a node.
func (p *Planner) detour(cell, to *node) float64 {
	standby := cmp.Or(p.atlas().standbyOf(cell), to)
	return p.roundTrip(cell, standby) + p.roundTrip(standby, to) + jitter
}
