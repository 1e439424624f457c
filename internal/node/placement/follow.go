package placement

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/call"
)

// What a move must show, whatever it saves.
const (
	leastGain  = 1.0 // ms
	gainDoubts = 3   // and this many times the gauges' doubt

	// A caller that goes back and forth is believed once it has stayed, and for a group that is really called.
	settleTime  = 40 * time.Second
	settleCalls = 5   // from the newest entry
	settleHeat  = 3.5 // before those

	crowdSamples = 6 // new ones between two searches for a crowd's place
	crowdReview  = 10 * time.Second
	crowdErrors  = 1.0 // standard errors by which a crowd must gain
)

// follow moves the group if its callers gain enough.
func (s *search) follow(t *Tally, level call.Level, now time.Duration) (layout, string) {
	if now < t.held || t.unseen == 0 {
		return layout{}, ""
	}
	// While a cell is out its calls enter next door. That will pass, and is no reason to move.
	if entry := s.atlas().byID[t.entries[0]]; entry != nil && t.calls&1 == 1 && s.standsIn(entry) {
		return layout{}, ""
	}
	var to layout
	reason := ReasonCloser
	switch r := t.read(level); {
	case r.lone:
		t.unseen = 0
		s.expect(t, r)
		to, reason = s.followOne(t, r, now-t.arrived)
	case t.crowdDue(now):
		t.unseen, t.reviewAt = 0, uint32((now+crowdReview)/time.Second)
		s.expect(t, r)
		to = s.followCrowd(r, float64(t.heat)*crowdShare)
	}
	// Calls that enter here would have to cross the same links. Only a gauge that a queue has misled can make that seem shorter.
	if to.size > 0 && to.owner().id != s.selfID && s.demand.shareAt(s.selfID) > 0.5 {
		return layout{}, ""
	}
	if to.size > 0 && to.owner().id == s.selfID {
		if s.copies(&to) == 0 {
			return layout{}, ""
		}
		reason = ReasonReconfigure
	}
	return to, reason
}

func (t *Tally) crowdDue(now time.Duration) bool {
	return t.unseen >= crowdSamples && now >= time.Duration(t.reviewAt)*time.Second
}

// HasNews reports whether a group's latest calls could change what Decide says. It is far cheaper.
func (p *Planner) HasNews(t *Tally, level call.Level, now time.Duration) bool {
	r := t.read(level)
	if r.lone {
		return p.policy == Greedy || r.streakCalls <= settleCalls || t.unseen >= crowdSamples
	}
	return p.policy == Greedy || t.crowdDue(now)
}

// standsIn reports whether an entry is in the domain of a voter that is down, whose clients it may have.
func (s *search) standsIn(entry *node) bool {
	return slices.ContainsFunc(s.held.nodes(), func(n *node) bool { return n.domain == entry.domain && !s.up(n) })
}

// followOne follows a lone caller as far as that pays, so a busy group keeps to its caller's cell, and an idle one only in reach.
// A caller that goes back and forth may not stay where it says: it is followed only for calls that it has made.
func (s *search) followOne(t *Tally, r reading, stayed time.Duration) (layout, string) {
	delay := s.delay(&s.held, &s.demand)
	ideal := s.idealFor(s.demand.list[0].entry)
	unproven := r.streakCalls < settleCalls && float64(t.heat)-float64(r.streakCalls) < settleHeat
	if ideal.size > 0 && !s.clearlyNearer(&ideal.layout) || t.wavers > 0 && (unproven || delay <= s.late() && stayed < settleTime) {
		return layout{}, ""
	}
	// A traveller doesn't come back, so a move gains for as long as the tally looks back, even if another follows it.
	// One call, such as the one that bore the group, says nothing of how often it is called.
	calls := max(float64(t.heat)-1, 0)
	if delay <= s.late() {
		calls /= optionalMarkup
	} else if delay > s.lateForIdle(t) {
		calls += idleCalls
	}
	s.stake(calls, delay)
	cost := s.costNow()
	if (cost-ideal.cost)*s.calls < handoffPrice {
		return layout{}, ""
	}
	to := s.anywhere()
	switch {
	case !s.pays(&to, cost) || !s.clearlyNearer(&to.layout):
		return layout{}, ""
	case delay > s.late():
		return to.layout, ReasonLate
	}
	return to.layout, ReasonCloser
}

// followCrowd moves a group with many callers if their gain is too large to be an accident of so few samples.
func (s *search) followCrowd(r reading, calls float64) layout {
	delay := s.delay(&s.held, &s.demand)
	if delay < s.waits.overhead+s.clearGain() {
		return layout{}
	}
	s.stake(calls, delay)
	to := s.anywhere()
	if !s.pays(&to, s.costNow()) {
		return layout{}
	}
	var mean, square float64
	for _, c := range s.demand.callers() {
		gain := callCost(s.delayFrom(c.entry, &s.held), s.allowance()) - callCost(s.delayFrom(c.entry, &to.layout), s.allowance())
		mean += c.share * gain
		square += c.share * gain * gain
	}
	if delay-s.delay(&to.layout, &s.demand) < s.model.doubt || mean < crowdErrors*math.Sqrt(max(0, square-mean*mean)/float64(r.samples)) {
		return layout{}
	}
	return to.layout
}

func (s *search) costNow() float64 {
	l := s.held
	s.order(&l)
	return s.cost(&l, &s.demand)
}

// clearlyNearer reports whether l would shorten a lone caller's calls, or their way to the owner, beyond doubt.
func (s *search) clearlyNearer(l *layout) bool {
	entry := s.demand.list[0].entry
	return max(s.delayFrom(entry, &s.held)-s.delayFrom(entry, l), s.roundTrip(entry, s.held.owner())-s.roundTrip(entry, l.owner())) >= s.clearGain()
}

// clearGain is the least gain, in milliseconds, that can't be an error of measurement.
func (s *search) clearGain() float64 { return leastGain + gainDoubts*s.model.doubt }
