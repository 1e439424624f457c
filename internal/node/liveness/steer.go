package liveness

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

// nudge is the least error that is corrected, and the most that a poll corrects. That makes an eighth of the usual time between two, which outruns any slew.
const nudge = pollEvery / 8

// steer keeps a node that has the time with the regionals, and those with their clocks. It reports whether others still dispute that time.
func (d *Detector) steer(heard census, sinceLast time.Duration) (disputed bool) {
	d.furthest = max(d.furthest, d.date)
	sure := heard.only(isSure)
	regionals, edges := sure.only(isRegional).times(), sure.only(isEdge).times()
	quorum := 2*len(regionals) > heard.regionals
	target := d.target(heard, regionals, edges)
	if d.Regional && d.lagsAfterFreeze(heard) && d.missedByClocks(heard, target) != 0 {
		d.resumedAt, d.polls.clocks = d.timeAt(d.date).UnixMilli(), heard.mostClocks(target)
	}
	if len(edges) < 2 || reachedByMost(edges) <= d.passedOver() { // no single edge holds up another node, nor do those that ran through a stop
		edges = nil
	}
	switch {
	case target-d.date > tolerance && (quorum || d.missed(target)) && !mutant.On("a frozen node stays behind"):
		d.date = target
	// If most edges are as far, it is the regionals that may have been frozen.
	case quorum && d.date-max(target, regionals[len(regionals)/2], mutant.Zero("a node steps back to the regionals", reachedByMost(edges))) > spread &&
		!mutant.On("a node that is ahead slows no more than the others"):
		d.date = target // and Time stands still until that has caught up
	}
	disputed = (target-d.date).Abs() > spread || d.missed(reachedByMost(edges)-tolerance) && !mutant.On("frozen regionals ignore the edges")

	// The others may be on their way back to the clocks, and at their pace it would never meet them. So it makes the same steps, but more often.
	clocks := heard.mostClocks(target)
	following := d.date-clocks <= service.ClockReach+spread // or else they have been frozen, and will leap
	d.polls.ahead = following && d.date-target > tolerance && quorum && !mutant.On("a node that is ahead slows no more than the others")
	switch {
	case !d.Regional:
	case d.lagBehind(clocks) > 0 && mutant.On("the time catches up by an eighth"):
		target = clocks
	case d.lagBehind(clocks) > 0:
		d.catchUp(target, sinceLast)
	case (clocks-d.date).Abs() > nudge && (clocks-d.date).Abs() <= service.ClockReach && !mutant.On("the time ignores the clocks"):
		target = clocks
	}
	if mutant.On("the time jumps with the clocks") {
		d.date, target = clocks, clocks
	}
	if most := min(sinceLast/(d.polls.period()/nudge), nudge); d.differs(target) {
		d.date += min(max(target-d.date, -most), most)
	}
	return disputed
}

// missed reports whether only a freeze can have left this node behind a time. One that it has had itself may be that of nodes
// which were cut off while it followed the clocks back, and a leap to theirs would end what it has set since.
func (d *Detector) missed(time date) bool {
	return time-max(d.date, mutant.Zero("a node leaps to a time that it has left", d.furthest), d.passedOver()) > tolerance
}

// missedByClocks gives a time beyond most regionals' that some nodes have kept, and most clocks bear out; or zero.
func (d *Detector) missedByClocks(heard census, target date) date {
	if byClocks := min(heard.only(isSure).latest(), heard.mostClocks(target)); byClocks-max(target, d.passedOver()) > tolerance {
		return mutant.Zero("frozen regionals hold the time back", byClocks)
	}
	return 0
}

// target is the time of most regionals, unless those have been frozen.
func (d *Detector) target(heard census, regionals, edges []date) date {
	if len(regionals) == 0 {
		return d.date
	}
	target := reachedByMost(regionals)
	if byHalf := regionals[len(regionals)/2]; d.missed(byHalf) {
		target = byHalf
	}
	if byOthers := min(regionals[len(regionals)-1], reachedByMost(edges)); d.missed(byOthers) && !mutant.On("frozen regionals outvote all other nodes") {
		target = max(target, byOthers)
	}
	if byClocks := d.missedByClocks(heard, target); byClocks != 0 && !d.lagsAfterFreeze(heard) {
		target = byClocks
	}
	if mutant.On("one regional takes the time ahead") {
		target = max(target, heard.only(isSure).latest())
	}
	return target
}
