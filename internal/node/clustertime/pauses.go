package clustertime

import (
	"time"

	"tagalong/internal/node/mutant"
)

// A hypervisor may stop the monotonic clock with its guest, and NTP may slow it. Other clocks can give that away.
// They only ever make a node trust less of what it knows, so a wrong one costs a round trip and never an answer.
const (
	// slowBy is the share of true time that the monotonic clock may miss: Linux slews it by a tenth at most, and a crystal errs by far less than the rest.
	slowBy = 8
	// leastPause is the least step of a wall clock that is taken for a pause.
	leastPause = 10 * time.Millisecond
)

// pauses watches the wall clocks for steps forward.
type pauses struct {
	own, corrected date          // as last seen
	lastAt         time.Duration // when one was last seen to have stepped
}

// watchClocks reads the clocks, and notes whether the wall clock or the cluster's time has stepped forward since the last time.
func (v *View) watchClocks() {
	k, p, wall := v.keeper, &v.pauses, v.keeper.turns.Clock.Wall()
	last := *p
	p.own, p.corrected = k.dateOf(wall), k.dateOf(k.corrected(wall))
	if last.own != 0 && max(p.own-last.own, p.corrected-last.corrected) > leastPause {
		p.lastAt = mutant.Zero("a step of the date is no sign of a pause", k.turns.Now())
	}
}

// MaxAge says how old a proof may be by the monotonic clock, if it must be no older in truth than bound.
// Sent is a time, in Unix milliseconds, that another clock has already reached; or zero.
func (v *View) MaxAge(bound time.Duration, sent int64) time.Duration {
	v.watchClocks()
	k, p, now := v.keeper, &v.pauses, v.keeper.turns.Now()
	// While the cluster's time is ahead of the clocks, a caller may go by either.
	earlier := min(p.corrected, max(p.own, k.regionalClock))
	if mutant.On("every caller goes by the cluster's time") {
		earlier = p.corrected
	}
	age := bound - mutant.Zero("no margin for a slewed clock", bound/slowBy)
	if here := k.timeAt(earlier).UnixMilli(); sent > here && !mutant.On("a call's time is no sign of a pause") {
		age -= time.Duration(min(sent-here, bound.Milliseconds())) * time.Millisecond
	}
	if p.lastAt != 0 {
		age = min(age, now-p.lastAt)
	}
	return max(age, 0)
}
