package clustertime

import (
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

// nudge is the least error that is corrected, and the most that a poll corrects. That makes an eighth of the usual time between two, which outruns any slew.
const nudge = pollEvery / 8

// steer keeps a node that has the time with the regionals, and those with their clocks. It reports whether others still dispute that time.
func (k *Keeper) steer(heard sample, sinceLast time.Duration) (disputed bool) {
	k.furthest = max(k.furthest, k.date)
	sure := heard.only(isSure)
	regionals, edges := sure.only(isRegional).times(), sure.only(isEdge).times()
	quorum := 2*len(regionals) > heard.regionals
	target := k.target(heard, regionals, edges)
	if k.Regional && k.lagsAfterFreeze(heard) && k.missedByClocks(heard, target) != 0 {
		k.resumedAt, k.polls.clocks = k.timeAt(k.date).UnixMilli(), heard.mostClocks(target)
	}
	if len(edges) < 2 || reachedByMost(edges) <= k.passedOver() { // no single edge holds up another node, nor do those that ran through a stop
		edges = nil
	}
	switch {
	case target-k.date > tolerance && (quorum || k.missed(target)) && !mutant.On("a frozen node stays behind"):
		k.date = target
	// If most edges are as far, it is the regionals that may have been frozen.
	case quorum && k.date-max(target, regionals[len(regionals)/2], mutant.Zero("a node steps back to the regionals", reachedByMost(edges))) > spread &&
		!mutant.On("a node that is ahead slows no more than the others"):
		k.date = target // and Now stands still until that has caught up
	}
	disputed = (target-k.date).Abs() > spread || k.missed(reachedByMost(edges)-tolerance) && !mutant.On("frozen regionals ignore the edges")

	// The others may be on their way back to the clocks, and at their pace it would never meet them. So it makes the same steps, but more often.
	clocks := heard.mostClocks(target)
	following := k.date-clocks <= service.ClockReach+spread // or else they have been frozen, and will leap
	k.polls.ahead = following && k.date-target > tolerance && quorum && !mutant.On("a node that is ahead slows no more than the others")
	switch {
	case !k.Regional:
	case k.lagBehind(clocks) > 0 && mutant.On("the time catches up by an eighth"):
		target = clocks
	case k.lagBehind(clocks) > 0:
		k.catchUp(target, sinceLast)
	case (clocks-k.date).Abs() > nudge && (clocks-k.date).Abs() <= service.ClockReach && !mutant.On("the time ignores the clocks"):
		target = min(clocks, target+2*nudge) // one that drew further ahead would make the others look frozen
	}
	if mutant.On("the time jumps with the clocks") {
		k.date, target = clocks, clocks
	}
	if most := min(sinceLast/(k.polls.period()/nudge), nudge); k.differs(target) {
		k.date += min(max(target-k.date, -most), most)
	}
	return disputed
}

// missed reports whether only a freeze can have left this node behind a time. One that it has had itself may be that of nodes
// which were cut off while it followed the clocks back, and a leap to theirs would end what it has set since.
func (k *Keeper) missed(time date) bool {
	return time-max(k.date, mutant.Zero("a node leaps to a time that it has left", k.furthest), k.passedOver()) > tolerance
}

// missedByClocks gives a time beyond most regionals' that some nodes have kept, and most clocks bear out; or zero.
func (k *Keeper) missedByClocks(heard sample, target date) date {
	if byClocks := min(heard.only(isSure).latest(), heard.mostClocks(target)); byClocks-max(target, k.passedOver()) > tolerance {
		return mutant.Zero("frozen regionals hold the time back", byClocks)
	}
	return 0
}

// target is the time of most regionals, unless those have been frozen.
func (k *Keeper) target(heard sample, regionals, edges []date) date {
	if len(regionals) == 0 {
		return k.date
	}
	target := reachedByMost(regionals)
	if byHalf := regionals[len(regionals)/2]; k.missed(byHalf) {
		target = byHalf
	}
	if byOthers := min(regionals[len(regionals)-1], reachedByMost(edges)); k.missed(byOthers) && !mutant.On("frozen regionals outvote all other nodes") {
		target = max(target, byOthers)
	}
	if byClocks := k.missedByClocks(heard, target); byClocks != 0 && !k.lagsAfterFreeze(heard) {
		target = byClocks
	}
	if mutant.On("one regional takes the time ahead") {
		target = max(target, heard.only(isSure).latest())
	}
	return target
}
