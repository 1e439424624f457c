package liveness

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

// nudge is the least error that is corrected, and the most that a poll corrects. That makes an eighth of the time between two, which outruns any slew.
const nudge = pollEvery / 8

// steer keeps a node that is sure of the time with the regionals, and those with their clocks. It never steps back.
func (d *Detector) steer(heard census, sinceLast time.Duration) {
	sure, target := heard.only(isSure), d.date
	if times := sure.only(isRegional).times(); len(times) > 0 {
		target = times[len(times)/2]
	}
	// Most regionals may have been frozen. The others' time counts as far as the clocks bear it out.
	clocks := heard.mostClocks(d.date)
	if later := min(max(sure.latest(), d.date), clocks); later-target > tolerance && !mutant.On("frozen regionals hold the time back") {
		target = later
	}
	if mutant.On("one regional takes the time ahead") {
		target = max(target, sure.latest())
	}
	if target-d.date > tolerance && !mutant.On("a frozen node stays behind") || mutant.On("a node steps back to the regionals") {
		d.date = target
	}
	if d.Regional && (clocks-d.date).Abs() > nudge && (clocks-d.date).Abs() <= service.ClockReach && !mutant.On("the time ignores the clocks") {
		target = clocks
	}
	if mutant.On("the time jumps with the clocks") {
		d.date, target = clocks, clocks
	}
	if most := min(sinceLast, pollEvery) / 8; d.differs(target) {
		d.date += min(max(target-d.date, -most), most)
	}
}
