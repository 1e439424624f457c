package placement

import (
	"math"
	"slices"
	"time"
)

const (
	aim          = 12.0 // ms; two thirds of the deadline, since real radio has a long tail
	urgent       = 16.0 // ms; beyond this a move does not wait
	leastGain    = 2.5  // ms; less is within what measurements can get wrong
	clearGain    = 8.0  // ms; more than the hop to a neighbouring cell
	settleTime   = 40 * time.Second
	settleCalls  = 3
	crowdSamples = 8 // between reviews of a group with many callers
	crowdReview  = 10 * time.Second
	shortestStay = time.Second
	crowdStay    = 45 * time.Second
	maxReversals = 6
)

// Decide says where a group that this node owns should go, or false if it should stay.
// It records a planned move in the group's tally.
func (p *Planner) Decide(g Group, now time.Duration) (Plan, bool) {
	self := p.atlas().self
	if self == nil {
		return Plan{}, false
	}
	t := g.Tally
	if t == nil {
		t = &Tally{}
	}
	s := p.searchFor(g)
	var to layout
	var reason string
	switch {
	case s.held.size != len(g.Seats) || s.held.size < 3 || s.held.size%2 == 0 || !s.held.hasRegional():
		s.demand = p.demandOf(t, t.read(g.Level))
		to, reason = s.repair(len(g.Seats)), ReasonRepair
	case g.System || p.policy == Static || now < t.held && t.pinned || !p.budget.open(now):
	case p.health.Full(self.id):
		if now >= t.held {
			s.demand = p.demandOf(t, t.read(g.Level))
			to, _ = s.anywhere()
			reason = ReasonShed
		}
	case p.policy == Greedy:
		to, reason = s.chase(t), ReasonChase
	default:
		to, reason = s.follow(g, t, now)
	}
	if to.size == 0 {
		return Plan{}, false
	}
	p.budget.spend(g.Bytes*int64(s.copies(&to)), now)
	if reason != ReasonRepair {
		t.recordMove(self, to.owner(), t.read(g.Level).lone, now)
	}
	return Plan{Seats: to.ids(), Reason: reason}, true
}

// recordMove starts the group's minimum stay, which doubles each time that it comes straight back,
// and each time that a crowd, which has nowhere to go, moves it again.
func (t *Tally) recordMove(from, to *node, lone bool, now time.Duration) {
	if t.left != 0 && (to.id == t.left || !lone) && now < t.held+longestStay {
		t.reversals = min(t.reversals+1, maxReversals)
	} else {
		t.reversals /= 2
	}
	stay := crowdStay
	if lone {
		stay = shortestStay
	}
	t.left, t.held, t.pinned = from.id, now+min(stay<<t.reversals, longestStay), false
}

// repair replaces the seats that the group cannot keep, and no others if that will do.
func (s *search) repair(voters int) layout {
	a := s.atlas()
	for _, s.desperate = range []bool{false, true} {
		var best choice
		if a.self.active {
			pool := a.regionals
			if !s.regionalsOnly {
				pool = slices.Concat(pool, a.partnersOf(a.self))
			}
			size := 3
			if max(voters, s.held.size) > 3 {
				size = 5
			}
			if l := s.held; (l.hasRegional() || l.size < size && s.extend(&l, a.regionals)) && s.fill(&l, size, pool) {
				s.offer(&best, l)
			}
			if best.size == 0 {
				s.offerMenu(&best, a.self)
			}
		} else {
			best.layout, _ = s.anywhere()
		}
		// A new seat on a node that is down would repair nothing.
		if best.size > 0 && !slices.ContainsFunc(best.nodes(), func(n *node) bool { return !s.up(n) && !s.held.has(n) }) {
			return best.layout
		}
	}
	return layout{}
}

// chase moves the group to its last caller.
func (s *search) chase(t *Tally) layout {
	entry := s.atlas().byID[t.entries[0]]
	if entry == nil || t.calls&1 == 0 || entry.id == s.selfID || !s.mayOwn(entry) {
		return layout{}
	}
	s.demand = demandAt(entry)
	l, _ := s.around(entry)
	return l
}

// follow moves the group if its callers gain enough.
func (s *search) follow(g Group, t *Tally, now time.Duration) (layout, string) {
	if !s.model.measured || now < t.held || t.unseen == 0 {
		return layout{}, ""
	}
	r := t.read(g.Level)
	if !r.lone {
		if t.unseen < crowdSamples || t.reviewed != 0 && now < t.reviewed+crowdReview {
			return layout{}, ""
		}
		t.reviewed = now
	}
	t.unseen = 0
	s.demand = s.demandOf(t, r)
	delay := s.delay(&s.held, &s.demand)
	settled := !r.lone || now-t.arrived >= settleTime && r.streakCalls >= settleCalls
	if delay < leastGain+overhead || r.lone && !settled && delay < aim {
		return layout{}, ""
	}
	s.order(&s.held)
	cost := s.cost(&s.held, &s.demand)
	if r.lone && cost-s.idealFor(s.demand.list[0].entry).cost < leastGain {
		return layout{}, ""
	}
	to, ok := s.anywhere()
	if !ok || to.owner().id == s.selfID && s.copies(&to) == 0 {
		return layout{}, ""
	}
	gain := delay - s.delay(&to, &s.demand)
	saving := cost - s.cost(&to, &s.demand)
	reason := ReasonCloser
	switch {
	case saving < leastGain:
		return layout{}, ""
	case delay > urgent && gain >= leastGain:
		reason = ReasonLate
	case !settled && (gain < clearGain || r.streakCalls < settleCalls):
		return layout{}, ""
	case !r.lone && !s.beyondChance(&to, r.samples):
		return layout{}, ""
	}
	if to.owner().id == s.selfID {
		reason = ReasonReseat
	}
	return to, reason
}

// beyondChance reports whether a crowd's gain from a layout is too large to be an accident of its few samples.
func (s *search) beyondChance(to *layout, samples int) bool {
	before, after := s.commit(&s.held, 0, nobody), s.commit(to, 0, nobody)
	var mean, square float64
	for _, c := range s.demand.callers() {
		gain := callCost(before+s.roundTrip(c.entry, s.held.owner())) - callCost(after+s.roundTrip(c.entry, to.owner()))
		mean += c.share * gain
		square += c.share * gain * gain
	}
	return mean > 3.5*math.Sqrt(max(0, square-mean*mean)/float64(samples))
}
