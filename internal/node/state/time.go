package state

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A group has a time of its own, since its owners' clocks differ. It is the clock, but no earlier than the Header's Time.
// A Time far beyond the clock was left by a wrong one, and the group then goes back.

// timeSlack is more than the corrected clocks of two nodes differ.
const timeSlack = 3000

// Ahead reports whether a clock that was ahead has left its time in the group.
func (h *Header) Ahead(clock int64) bool { return clock < h.LeastClock() }

// LeastClock is the earliest that the group's time isn't Ahead of.
func (h *Header) LeastClock() int64 { return h.Time - timeSlack }

// Now is the group's time.
func (h *Header) Now(clock int64) int64 {
	if h.Ahead(clock) || mutant.On("a new owner goes by its own clock") {
		return clock
	}
	return max(clock, h.Time)
}

// Reach makes sure that no later call runs at an earlier time than one that has been observed.
func (d *Draft) Reach(observed, clock int64) {
	if d.Header.Ahead(clock) {
		d.rewind(clock)
	}
	d.Header.Time, d.Reached = max(d.Header.Time, observed), true
}

// rewind brings back the work that a clock which was ahead has put off. A timer that rings once keeps its time:
// it may have been set before the clock went wrong, or it may be this clock that is.
func (d *Draft) rewind(clock int64) {
	var asleep []Timer
	d.Scan(timerKeys, after(timerKeys), func(_, value []byte) bool {
		var t Timer
		if wire.MustDecode(append([]byte(nil), value...), &t); t.Every > 0 && t.At > clock+t.Every && t.At <= d.Header.Time+t.Every {
			asleep = append(asleep, t)
		}
		return true
	})
	d.Header.Time = clock
	for _, t := range asleep {
		ticks := mutant.Zero("timer waits for a clock that was ahead", (t.At-clock-1)/t.Every)
		t.At, t.Early = t.At-ticks*t.Every, t.Early+ticks
		d.setTimer(t)
	}
	if RetriesArePutOff(d, clock) && !mutant.On("retry waits for a clock that was ahead") {
		d.Retry(nil, clock)
	}
}
