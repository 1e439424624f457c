package placement

import (
	"slices"

	"tagalong/internal/call"
)

// lateOutage is the predicted delay of a call, in milliseconds, beyond which seats that are down are replaced.
const lateOutage = 17.0

// sidestep replaces seats that are down, without waiting for them to be lost, if calls are late meanwhile.
// That happens when a commit needs a far regional, or when callers come by way of a standby.
func (s *search) sidestep(t *Tally, level call.Level) layout {
	whole, live := s.held, layout{}
	for _, n := range whole.nodes() {
		if s.up(n) {
			live.add(n)
		}
	}
	if s.policy != Follow || s.causal || s.pressure.usual > pressedStrain || live.size == whole.size || live.size <= whole.size/2 {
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
		return to.size > 0 && s.commit(&to.layout, 0, nobody)+s.hop(&whole, to.owner()) < min(lateOutage, before-s.clearGain())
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
