package placement

import (
	"time"

	"tagalong/internal/call"
)

// outageMargin is how near its allowance a call must come, in milliseconds, for voters that are down to be replaced.
const outageMargin = 1.0

// bytesPerLateCall is how much may be copied to keep one call on time. A copy takes turns that other groups' calls wait for.
const bytesPerLateCall = 128 << 10

// queueing is the wait for a node's processor from which its calls are late for that, wherever their voters are. Changing those would lengthen the queue.
const queueing = 2 * time.Millisecond

// sidestep replaces voters that are down, without waiting for them to be lost, if calls are late meanwhile.
// That happens when a commit needs a far regional, or when callers come by way of a standby.
// Five edges are on time without two, but a cautious group replaces those too: one more outage would stop it.
func (s *search) sidestep(t *Tally, level call.Level, cautious bool) layout {
	whole, live := s.held, layout{backstop: s.held.backstop}
	for _, n := range whole.nodes() {
		if s.up(n) {
			live.add(n)
		}
	}
	if s.policy != Follow || s.pressure.usual > pressedStrain || s.pressure.recent > queueing || live.size == whole.size || live.size <= whole.size/2 {
		return layout{}
	}
	r := t.read(level)
	if r.samples > 0 && r.calls == 0 {
		return layout{}
	}
	s.expect(t, r)
	before, lateOutage := s.delayNow(&whole, &whole), s.allowance()-outageMargin
	exposed := whole.backstop != nil && live.size == 3 && cautious
	if before <= lateOutage && !exposed {
		return layout{}
	}
	bar := min(lateOutage, before-s.clearGain())
	if exposed {
		bar = lateOutage
	}
	s.held = live
	defer func() { s.held = whole }()
	mended := func(to *choice) bool {
		return to.size > 0 && s.delayNow(&whole, &to.layout) < bar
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

// delayNow is the mean time of a call to l without its voters that are down. Calls that enter at the standby of one
// of the group's voters that is down are taken to have come from that voter's cell.
func (s *search) delayNow(voters, l *layout) (mean float64) {
	q := s.quorumOf(l, 0, nobody)
	for i, n := range l.nodes() {
		if !s.up(n) {
			q.trips[i] = downCost
		}
	}
	for _, c := range s.demand.callers() {
		from := s.tripsFrom(c.entry, l)
		ms := q.delay(&from)
		for _, n := range voters.nodes() {
			if n.edge && !s.up(n) && (n == c.entry || s.atlas().standbyOf(n) == c.entry) {
				ms = s.detour(n, l, &q)
			}
		}
		mean += c.share * ms
	}
	return mean
}
