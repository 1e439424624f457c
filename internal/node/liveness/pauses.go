package liveness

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
	own, corrected int64         // each clock's Unix nanoseconds when the monotonic one read zero, as last seen
	lastAt         time.Duration // when one was last seen to have stepped
}

// watchClocks reads the clocks, and notes whether a wall clock has stepped forward since the last time.
func (d *Detector) watchClocks() (corrected time.Time, now time.Duration) {
	p, wall := &d.pauses, d.turns.Clock.Wall()
	corrected, now = wall.Add(d.offset(wall)), d.turns.Now()
	last := *p
	p.own, p.corrected = wall.UnixNano()-int64(now), corrected.UnixNano()-int64(now)
	if last.own != 0 && max(p.own-last.own, p.corrected-last.corrected) > int64(leastPause) {
		p.lastAt = mutant.Zero("a step of the date is no sign of a pause", now)
	}
	return corrected, now
}

// MaxAge says how old a proof may be by Now, if it must be no older in truth than bound.
// Sent is a time, in Unix milliseconds, that another clock has already reached; or zero.
func (d *Detector) MaxAge(bound time.Duration, sent int64) time.Duration {
	date, now := d.watchClocks()
	age := bound - mutant.Zero("no margin for a slewed clock", bound/slowBy)
	if here := date.UnixMilli(); sent > here && !mutant.On("a call's time is no sign of a pause") {
		age -= time.Duration(min(sent-here, bound.Milliseconds())) * time.Millisecond
	}
	if d.pauses.lastAt != 0 {
		age = min(age, now-d.pauses.lastAt)
	}
	return max(age, 0)
}
