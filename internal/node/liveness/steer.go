package liveness

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

// nudge is the least error that is corrected, and the most that a poll corrects. That makes an eighth of the usual time between two, which outruns any slew.
const nudge = pollEvery / 8

// settlesIn is how long after it has taken a time a node gives that up for an earlier one. Regionals that start together may have heard different clocks.
const settlesIn = 10 * time.Second

// steer keeps a node that is sure of the time with the regionals, and those with their clocks. Once it has settled it never steps back.
func (d *Detector) steer(heard census, sinceLast time.Duration) {
	sure, target := heard.only(isSure), d.date
	times := sure.only(isRegional).times()
	if len(times) > 0 {
		target = times[len(times)/2]
	}
	// Most regionals may have been frozen. The others' time counts as far as the clocks bear it out.
	clocks := heard.mostClocks(target)
	if later := min(max(sure.latest(), d.date), clocks); later-target > tolerance && !mutant.On("frozen regionals hold the time back") {
		target = later
	}
	if mutant.On("one regional takes the time ahead") {
		target = max(target, sure.latest())
	}
	settling := d.turns.Now()-d.sureSince < settlesIn && !mutant.On("a node keeps the first time that it has heard") || mutant.On("a node steps back to the regionals")
	if target-d.date > tolerance && !mutant.On("a frozen node stays behind") || d.date-target > tolerance && settling && 2*len(times) > heard.regionals {
		d.date = target
	}
	// The others may be on their way back to the clocks, and at their pace it would never meet them. So it makes the same steps, but more often.
	following := d.date-clocks <= service.ClockReach+spread // or else they have been frozen, and will leap
	d.polls.ahead = following && d.date-target > tolerance && 2*len(times) > heard.regionals && !mutant.On("a node that is ahead slows no more than the others")
	if d.Regional && (clocks-d.date).Abs() > nudge && (clocks-d.date).Abs() <= service.ClockReach && !mutant.On("the time ignores the clocks") {
		target = clocks
	}
	if mutant.On("the time jumps with the clocks") {
		d.date, target = clocks, clocks
	}
	if most := min(sinceLast/(d.polls.period()/nudge), nudge); d.differs(target) {
		d.date += min(max(target-d.date, -most), most)
	}
}
