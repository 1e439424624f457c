package placement

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/call"
)

// Predicted delays of a call, in milliseconds, beyond which a group moves at once.
const (
	lateInUse  = 16.0
	lateIdle   = 17.0 // for a group that has had approaches but no calls
	lateOutage = 17.0 // while seats are down
)

// What a move that is not urgent must show.
const (
	aim         = 13.0 // ms; within this, a group moves only to lower the mean
	leastGain   = 2.5  // ms; less is within what measurements can get wrong
	clearGain   = 8.0  // ms; more than the hop to a neighbouring cell, so not a flicker between two
	moveCost    = 50   // what the calls since a caller arrived must have lost
	settleTime  = 40 * time.Second
	settleCalls = 3

	crowdSamples = 8 // new ones between two searches for a crowd's place
	crowdReview  = 10 * time.Second
	crowdErrors  = 1.0 // standard errors by which a crowd must gain
)

// follow moves the group if its callers gain enough.
func (s *search) follow(t *Tally, level call.Level, now time.Duration) (layout, string) {
	if now < t.held || t.unseen == 0 {
		return layout{}, ""
	}
	var to layout
	var reason string
	switch r := t.read(level); {
	case r.lone:
		t.unseen = 0
		s.expect(t, r)
		to, reason = s.followOne(r, now-t.arrived)
	case t.unseen >= crowdSamples && (t.reviewed == 0 || now >= t.reviewed+crowdReview):
		t.unseen, t.reviewed = 0, now
		s.expect(t, r)
		to, reason = s.followCrowd(r), ReasonCloser
	}
	if to.size > 0 && to.owner().id == s.selfID {
		if s.copies(&to) == 0 {
			return layout{}, ""
		}
		reason = ReasonReseat
	}
	return to, reason
}

// followOne follows a lone caller at once if its calls would be late. Otherwise it waits, as one who rents skis
// waits to buy them, until the calls from the new entry have lost as much as a move costs.
func (s *search) followOne(r reading, stayed time.Duration) (layout, string) {
	delay, limit := s.delay(&s.held, &s.demand), lateInUse
	if r.calls == 0 {
		limit = lateIdle
	}
	late, settled := delay > limit, stayed >= settleTime
	if !late && (r.streakCalls < settleCalls || delay < overhead+leastGain || !settled && delay < overhead+clearGain) {
		return layout{}, ""
	}
	cost := s.costNow()
	if cost-s.idealFor(s.demand.list[0].entry).cost < leastGain {
		return layout{}, ""
	}
	to := s.anywhere()
	if to.size == 0 {
		return layout{}, ""
	}
	gain, saving := delay-s.delay(&to.layout, &s.demand), cost-to.cost
	lost := saving
	if delay < aim {
		lost = gain // the slight risk of being late would have every group move at every cell
	}
	switch {
	case saving < leastGain:
	case late && gain >= leastGain:
		return to.layout, ReasonLate
	case r.streakCalls < settleCalls:
	case gain >= clearGain, settled && lost*float64(r.streakCalls) >= moveCost:
		return to.layout, ReasonCloser
	}
	return layout{}, ""
}

// followCrowd moves a group with many callers if their gain is too large to be an accident of so few samples.
func (s *search) followCrowd(r reading) layout {
	delay := s.delay(&s.held, &s.demand)
	if delay < overhead+leastGain {
		return layout{}
	}
	to := s.anywhere()
	if to.size == 0 || s.costNow()-to.cost < leastGain || delay < aim && delay-s.delay(&to.layout, &s.demand) < leastGain {
		return layout{}
	}
	before, after := s.commit(&s.held, 0, nobody), s.commit(&to.layout, 0, nobody)
	var mean, square float64
	for _, c := range s.demand.callers() {
		gain := callCost(before+s.roundTrip(c.entry, s.held.owner())) - callCost(after+s.roundTrip(c.entry, to.owner()))
		mean += c.share * gain
		square += c.share * gain * gain
	}
	if mean < leastGain || mean < crowdErrors*math.Sqrt(max(0, square-mean*mean)/float64(r.samples)) {
		return layout{}
	}
	return to.layout
}

func (s *search) costNow() float64 {
	l := s.held
	s.order(&l)
	return s.cost(&l, &s.demand)
}

// sidestep replaces seats that are down, without waiting for them to be lost, if calls are late meanwhile.
// That happens when a commit needs a far regional, or when callers come by way of a standby.
func (s *search) sidestep(t *Tally, level call.Level) layout {
	whole, live := s.held, layout{}
	for _, n := range whole.nodes() {
		if s.up(n) {
			live.add(n)
		}
	}
	if s.policy != Follow || live.size == whole.size || live.size <= whole.size/2 {
		return layout{}
	}
	r := t.read(level)
	if r.samples > 0 && r.calls == 0 {
		return layout{}
	}
	s.expect(t, r)
	var trips [maxSeats]float64
	for i, n := range live.nodes() {
		trips[i] = s.roundTrip(live.owner(), n)
	}
	slices.Sort(trips[:live.size])
	before := trips[whole.size/2] + overhead + s.hop(&whole, live.owner())
	if before <= lateOutage {
		return layout{}
	}
	s.held = live
	defer func() { s.held = whole }()
	mended := func(to *choice) bool {
		return to.size > 0 && s.commit(&to.layout, 0, nobody)+s.hop(&whole, to.owner()) < min(lateOutage, before-leastGain)
	}
	var to choice
	if s.offerRefill(&to, whole.size); !mended(&to) && r.lone {
		to = s.anywhere()
	}
	if !mended(&to) {
		return layout{}
	}
	return to.layout
}

// hop is the callers' mean round trip to owner. Calls that enter at the standby of a seat that is down
// are taken to have come from that seat's cell.
func (s *search) hop(seats *layout, owner *node) float64 {
	ms := 0.0
	for _, c := range s.demand.callers() {
		trip := s.roundTrip(c.entry, owner)
		for _, n := range seats.nodes() {
			if n.edge && !s.up(n) && (n == c.entry || s.atlas().standbyOf(n) == c.entry) {
				trip = s.detour(n, owner)
			}
		}
		ms += c.share * trip
	}
	return ms
}
