package liveness

import (
	"cmp"
	"time"

	"tagalong/internal/node/mutant"
)

// leastLeap is the least dispute that is heeded. A smaller one takes no more than that from a key's life.
const leastLeap = 10 * time.Second

func near(a, b int64) bool { return time.Duration(a-b).Abs() < leastLeap }

// leaps is the time that the corrected clock has jumped over, by the word of the monotonic clock, or of the earliest that it outvotes.
// That one may be the right one.
type leaps struct {
	from, to time.Time
	gap      time.Duration // between the two clocks, when the last jump was seen
	jumps
}

// jumps follows the corrected clock's Unix nanoseconds when the monotonic one read zero.
type jumps struct {
	last   int64
	origin int64 // before it jumped, until it is back there or a day has passed; else zero
	lastAt time.Duration
}

func (j *jumps) note(zero int64, now time.Duration) {
	if j.last != 0 && !near(zero, j.last) {
		j.origin, j.lastAt = cmp.Or(j.origin, j.last), now
	}
	if j.last = zero; near(zero, j.origin) || now-j.lastAt > 24*time.Hour {
		j.origin = 0
	}
}

// Leap gives the time in dispute, as of when the dispute arose or last grew. Both are zero while no clock is far behind.
func (d *Detector) Leap() (from, to time.Time) {
	l, now := &d.leaps, d.Time()
	earliest := d.zeroOf(d.turns.Clock.Wall())
	if d.outvotes() || d.agreed != 0 {
		l.note(d.zeroOf(now), d.turns.Now())
	}
	if l.origin != 0 && !mutant.On("a jump of every clock goes unseen") {
		earliest = min(earliest, l.origin)
	}
	for _, r := range d.readings {
		earliest = min(earliest, r.zero)
	}
	gap := time.Duration(d.zeroOf(now) - earliest)
	switch {
	case gap < leastLeap:
		l.from, l.to, l.gap = time.Time{}, time.Time{}, 0
	case (gap - l.gap).Abs() >= leastLeap:
		l.from, l.to, l.gap = now.Add(-gap), now, gap
	}
	return l.from, l.to
}
