package liveness

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
)

// A reading of a peer's clock is carried on by the monotonic one, which may drift far in a long pause.
const longPause = time.Minute

type sleep struct{ tickedAt, wokeAt time.Duration }

// tickSleep has the clocks read again at once after a long pause.
func (d *Detector) tickSleep() {
	s, now := &d.sleep, d.turns.Now()
	if s.tickedAt != 0 && now-s.tickedAt > longPause {
		s.wokeAt = now
		for _, r := range d.readings {
			d.Probe(r.peer)
		}
	}
	s.tickedAt = now
}

// drowsy reports whether the node has just woken from a long pause, and readings from before it overrule its wall clock.
func (d *Detector) drowsy() bool {
	s, now := d.sleep, d.turns.Now()
	if s.tickedAt != 0 && now-s.tickedAt > longPause {
		s.wokeAt = now
	}
	return s.wokeAt != 0 && now-s.wokeAt < clockTimeout && d.offset(d.turns.Clock.Wall()) != 0 &&
		slices.ContainsFunc(d.readings, func(r reading) bool { return r.at < s.wokeAt }) && !mutant.On("a node goes by readings from before its pause")
}
