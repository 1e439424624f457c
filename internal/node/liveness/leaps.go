package liveness

import "time"

// leastLeap is the least step of the corrected clock that is remembered. A shorter one takes no more than that from a key's life.
const leastLeap = 10 * time.Second

// leaps watches the corrected clock for large steps forward. It may have gone wrong, or been put right, or the machine may have slept.
type leaps struct {
	zero     int64 // its Unix nanoseconds when the monotonic clock read zero, as last seen
	from, to time.Time
}

// Leap gives the time that the corrected clock has lately jumped over. Both are the same if there is none.
func (d *Detector) Leap() (from, to time.Time) {
	l, now := &d.leaps, d.Time()
	zero := d.zeroOf(now)
	if step := time.Duration(zero - l.zero); l.zero != 0 && step >= leastLeap {
		// Regionals go wrong one by one, so a step that comes soon after another belongs to it.
		if before := now.Add(-step); before.Sub(l.to).Abs() > time.Minute {
			l.from = before
		}
		l.to = now
	} else if now.Before(l.to.Add(-leastLeap)) {
		l.from, l.to = time.Time{}, time.Time{}
	}
	l.zero = zero
	return l.from, l.to
}
