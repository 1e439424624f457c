package clustertime

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// After every machine has booted, only the wall clocks say how long the stop took, and clocks that went ahead look just like a long one.
// So the time goes on from where it stood, and *lags*. Once wrong clocks have had a while to be set, it catches up with them, too gently to matter to a key or a timer.
//
// While it lags, the time never leaps towards the clocks, not even on the word of nodes that ran through the stop and were heard too late.
// That would end what has been set since. Tokens go by the clocks meanwhile, since those are safer early than late.

const (
	// catchUpLasts is enough for the lag of one stop. Once that and any known lag have passed, clocks that are ahead have jumped.
	catchUpLasts = 24 * time.Hour
	// edgesAwaited is how long the regionals wait for edges that may have run through the stop, before they take on a lag.
	edgesAwaited = 30 * time.Second
	// clockSetWithin is how soon after a boot a time service has set a clock that missed the stop.
	clockSetWithin = 5 * time.Minute
)

// lagsAfterFreeze reports whether frozen regionals must keep their old time once their dates are set, as after a boot.
// They must if a node has written by it for a caller whose clock had run on, since its corroborators were frozen too.
func (k *Keeper) lagsAfterFreeze(heard sample) bool {
	written := slices.ContainsFunc(heard.readings, func(r reading) bool { return r.outvotedCaller })
	return written && k.links.Version >= version.Fourth && !mutant.On("regionals that were frozen leap when their dates are set")
}

// mayLag is true for a day after a stop that no monotonic clock has measured, or for longer after several.
func (k *Keeper) mayLag() bool {
	return k.resumedAt != 0 && (k.sinceResumed() < catchUpLasts || k.date < k.lagsUntil-k.turns.Now())
}

// noteLag takes in a lag that the cluster has had. The bound is on each stop, and not on their sum.
func (k *Keeper) noteLag(lag time.Duration, unixMs int64) {
	if lag > 0 && !mutant.On("two stops share one bound") {
		k.mostLag = max(k.mostLag, lag+spread)
		k.lagsUntil = max(k.lagsUntil, told(unixMs)+service.CatchUpAfter+lag*service.CatchUpPace)
	}
}

// ClocksLead is how far a right clock may be ahead of this node's time.
func (k *Keeper) ClocksLead() time.Duration {
	switch {
	case !k.sure && !mutant.On("a node that has started knows of no time beyond its floor"):
		return max(k.Lag(), min(k.wall()-k.date, k.mostLag), k.countedOn()+k.stored.lag-k.date)
	case k.polls.clocksUnset && k.mayLag():
		return k.mostLag
	}
	return k.Lag()
}

func (k *Keeper) sinceResumed() time.Duration {
	return k.date - k.dateOf(time.UnixMilli(k.resumedAt))
}

// catchUp follows a regional's poll. Others is the time of most regionals, which it must not leave behind.
func (k *Keeper) catchUp(others date, sinceLast time.Duration) {
	if k.sinceResumed() >= service.CatchUpAfter && k.date-others <= nudge && !mutant.On("the time never catches up") {
		k.date += min(sinceLast, pollEvery) / service.CatchUpPace
	}
}

// Lag is how far the cluster's time has yet to catch up with the regionals' clocks, after a stop of every machine.
func (k *Keeper) Lag() time.Duration {
	if k.polls.clocks == 0 && k.mayLag() {
		return k.stored.lag
	}
	return max(k.lagBehind(k.polls.clocks), k.lagBehind(k.polls.allClocks))
}

func (k *Keeper) lagBehind(clocks date) time.Duration {
	if lag := clocks - k.date; k.mayLag() && lag > nudge && lag <= k.mostLag {
		return lag
	}
	return 0
}

// hearLag is for an edge's poll.
func (k *Keeper) hearLag(heard sample) {
	regionals := heard.only(isSure).only(isRegional)
	if k.Regional || len(regionals.readings) == 0 {
		return
	}
	k.polls.allClocks = reachedByMost(regionals.only(func(r reading) bool { return r.lag > 0 }).sorted(func(r reading) date { return r.time + r.lag }))
}

// hearOfStop has a node that ran through one check its time, which is now ahead of the cluster's.
// It takes an edge's word only along with the time, and that can do no more than have the time catch up for a day.
func (k *Keeper) hearOfStop(t Telling, regional bool) {
	switch at := min(t.resumedAt, t.time); {
	case t.generation != k.generation || at <= k.resumedAt:
	case !k.sure:
		k.resumedAt, k.counted = at, false
	case !regional:
		k.polls.urgent = true
	default:
		if k.resumedAt = at; !mutant.On("a node that ran through a stop stays sure of its time") {
			k.checkTime()
		}
	}
}

// passedOver is the latest date that a node may have which ran through the stop.
func (k *Keeper) passedOver() date {
	switch {
	case !k.mayLag() || mutant.On("a time that lags leaps to that of edges which return"):
	case k.polls.clocksUnset:
		return k.date + k.mostLag
	case k.polls.allClocks != 0:
		return k.polls.allClocks + spread
	case k.Lag() > 0:
		return k.date + k.Lag() + spread
	}
	return 0
}

// goOn takes the time after a stop of all. Clock is what most regionals' show.
func (k *Keeper) goOn(heard sample, clock, floor date) {
	measured := heard.only(func(r reading) bool { return r.measured }).clocks()
	reached := floor
	if len(measured) > 0 && !mutant.On("a restart of every process leaves a lag") {
		reached = max(floor, measured[len(measured)-1])
	}
	switch {
	case k.AcceptsJumps || k.links.Version < version.Fourth || mutant.On("the clocks date a short stop"):
		k.takeTime(max(clock, floor))
	case clock-reached > service.ClockReach && k.awaitsEdges(heard):
	default:
		if k.takeTime(max(min(clock, reached+spread), floor)); len(measured) == 0 || clock-k.date > spread {
			k.resumedAt = k.timeAt(k.date).UnixMilli()
		}
	}
}

// awaitsEdges is true for a while if most are silent. They may have kept the time, behind switches that are slower to boot.
func (k *Keeper) awaitsEdges(heard sample) bool {
	asked := 0
	for _, id := range k.polls.asked {
		if !k.links.IsRegional(id) {
			asked++
		}
	}
	silent := 2*len(heard.only(isEdge).readings) < asked
	return silent && k.sinceCouldChoose() < edgesAwaited && !mutant.On("the regionals go on without the edges' word")
}

// judgeBoot notes a clock by which the machine was never off. It has no battery, and has gone on from a date that it had saved.
func (k *Keeper) judgeBoot(uptime time.Duration) {
	off := k.wall() - k.stored.clockAhead - uptime - k.floor
	if k.floor != 0 && k.byUptime == 0 && off <= floorEvery+spread {
		k.unset = unsetClock{below: k.wall() - off + floorEvery + spread, until: k.turns.Now() + clockSetWithin - uptime}
	}
}

// An unsetClock may have missed a stop, until it steps ahead or a time service must have seen to it. So it can't show that a token is still good.
type unsetClock struct {
	below date
	until time.Duration
}

func (k *Keeper) clockIsUnset(clock date) bool {
	return clock <= k.unset.below && k.turns.Now() < k.unset.until && !k.AcceptsJumps && k.links.Version >= version.Fourth &&
		!mutant.On("tokens go by clocks that missed the stop")
}

// trustClock is for a node that has been given a time which covers its own stop.
func (k *Keeper) trustClock() {
	if !mutant.On("a quick boot of some regionals stops the tokens") {
		k.unset = unsetClock{}
	}
}

func isUnset(r reading) bool { return r.unset }

// clocksAreUnset reports whether it would take such a clock to make up most of them.
func (s sample) clocksAreUnset() bool {
	unset := len(s.only(isUnset).clocks())
	return unset > 0 && 2*(len(s.clocks())-unset) <= s.regionals
}
