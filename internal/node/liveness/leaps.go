package liveness

import "time"

// leastLeap is the least dispute that is heeded. A smaller one takes no more than that from a key's life.
const leastLeap = 10 * time.Second

// leaps is the time that the corrected clock has jumped over, by the word of the earliest clock that it outvotes.
// That one may be the right one.
type leaps struct {
	from, to time.Time
	gap      time.Duration // between the two clocks, when the last jump was seen
}

// Leap gives the time in dispute, as of when the dispute arose or last grew. Both are zero while no clock is far behind.
func (d *Detector) Leap() (from, to time.Time) {
	l, now := &d.leaps, d.Time()
	earliest := d.zeroOf(d.turns.Clock.Wall())
	for _, r := range d.readings {
		earliest = min(earliest, r.zero)
	}
	gap := time.Duration(d.zeroOf(now) - earliest)
	switch {
	case gap < leastLeap:
		*l = leaps{}
	case (gap - l.gap).Abs() >= leastLeap:
		*l = leaps{now.Add(-gap), now, gap}
	}
	return l.from, l.to
}
