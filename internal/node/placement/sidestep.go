package placement

import (
	"slices"

	"tagalong/internal/call"
)

// outageMargin is how near its allowance a call must come, in milliseconds, for seats that are down to be replaced.
const outageMargin = 1.0

// bytesPerLateCall is how much may be copied to keep one call on time. A copy takes turns that other groups' calls wait for.
const bytesPerLateCall = 128 << 10

// slowSeatsHeat is more than two calls. Slow seats make only some calls late, and most groups get no next one soon.
const slowSeatsHeat = 2.5

// sidestep replaces seats that are down or shunned, without waiting for them to be lost, if calls are late meanwhile.
// That happens when a commit needs a far regional, or when callers come by way of a standby.
func (s *search) sidestep(t *Tally, level call.Level) layout {
	whole, live := s.held, layout{}
	for _, n := range whole.nodes() {
		if s.prompt(n) {
			live.add(n)
		}
	}
	if s.policy != Follow || s.pressure.usual > pressedStrain || live.size == whole.size || !s.sound(&whole) {
		return layout{}
	}
	r := t.read(level)
	onlySlow := !slices.ContainsFunc(whole.nodes(), func(n *node) bool { return !s.up(n) })
	if r.samples > 0 && r.calls == 0 || onlySlow && t.heat < slowSeatsHeat {
		return layout{}
	}
	s.expect(t, r)
	before, lateOutage := s.delayNow(&whole, &whole), s.allowance()-outageMargin
	if before <= lateOutage {
		return layout{}
	}
	s.held = live
	defer func() { s.held = whole }()
	mended := func(to *choice) bool {
		return to.size > 0 && s.delayNow(&whole, &to.layout) < min(lateOutage, before-s.clearGain())
	}
	var to choice
	if s.offerRefill(&to, whole.size); !mended(&to) && r.lone {
		to = s.anywhere()
	}
	if !mended(&to) || float64(s.bytes)*float64(s.copies(&to.layout)) > bytesPerLateCall*(1+float64(t.heat)*crowdShare) {
		return layout{}
	}
	return to.layout
}

// prompt reports whether a call can count on a seat.
func (s *search) prompt(n *node) bool { return n.id == s.selfID || s.up(n) && !s.health.Shunned(n.id) }

// delayNow is the mean time of a call to l without its seats that are down. Calls that enter at the standby of one
// of the group's seats that is down are taken to have come from that seat's cell.
func (s *search) delayNow(seats, l *layout) (mean float64) {
	q := s.quorumOf(l, 0, nobody)
	for i, n := range l.nodes() {
		if !s.prompt(n) {
			q.trips[i] = downCost
		}
	}
	for _, c := range s.demand.callers() {
		from := s.tripsFrom(c.entry, l)
		ms := q.delay(&from)
		for _, n := range seats.nodes() {
			if n.edge && !s.prompt(n) && (n == c.entry || s.atlas().standbyOf(n) == c.entry) {
				ms = s.detour(n, l, &q)
			}
		}
		mean += c.share * ms
	}
	return mean
}
