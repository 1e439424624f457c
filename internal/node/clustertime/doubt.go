package clustertime

import (
	"time"

	"tagalong/internal/node/mutant"
)

// A date is stored or acted on only by a time that other nodes bear out. One that is ahead ends things early.
// So does one that is behind: the node stores ends by it, and then leaps past them.

// A Doubt says why a node can't go by its time. It is empty if the node can.
type Doubt string

// The doubts.
const (
	Unchecked      Doubt = "it has yet to check its time with other nodes"
	Disputed       Doubt = "its time differs from that of other nodes"
	ClocksDisagree Doubt = "a jump was accepted, but too few regionals answer with clocks that agree"
	NeedsOperator  Doubt = "every node was stopped, and the regionals' clocks don't agree that the stop was short; if they are right, run `tagalong time accept`"
)

// driftsIn is how long the cluster's time takes, at the least, to leave a node that is out of touch by the tolerance.
const driftsIn = tolerance * (pollEvery / nudge)

// Doubt changes nothing, so it also finds what the next tick will.
func (k *Keeper) Doubt() Doubt {
	switch {
	case k.doubt != "":
		return k.doubt
	case k.mayHaveMissedTime():
		return Unchecked
	case k.standsStill() && !mutant.On("a node serves while its time stands still"):
		return Disputed
	}
	return ""
}

// DoubtAlone is Doubt for a site that is cut off. It goes by what its machine has counted, until a step of the date or a peer speaks against that.
func (k *Keeper) DoubtAlone() Doubt {
	ranThrough := !k.stepped() && !k.standsStill() && k.turns.Now()-k.tickedAt <= longPause
	if ranThrough && (k.doubt == "" || k.doubt == Unchecked && k.counted) && !mutant.On("a short pause stops a cut-off site") {
		return ""
	}
	return k.Doubt()
}

// Known reports whether dates may be stored, and fall due.
func (k *Keeper) Known() bool { return k.Doubt() == "" }

// Awaited reports whether a doubt is so young that it is probably about to end.
func (k *Keeper) Awaited() bool {
	return (k.doubtIsYoung() || k.mayHaveMissedTime()) && !k.Peers.Isolated() && len(k.Geography.Neighbours()) > 0
}

func (k *Keeper) doubtIsYoung() bool {
	return k.doubt != "" && k.turns.Now()-k.doubtedAt < timeAwaited+pollAhead
}

// mayHaveMissedTime is true after a pause, and after a step of the date ahead, which is how a guest looks that its hypervisor has frozen.
func (k *Keeper) mayHaveMissedTime() bool {
	return k.stepped() || k.turns.Now()-k.tickedAt > driftsIn
}

func (k *Keeper) stepped() bool {
	wall := date(k.turns.Clock.Wall().UnixNano())
	stepped := wall-k.turns.Now()-k.tickedWall > tolerance && wall-k.turns.Clock.Now()-k.tickedWall > tolerance // or else the turn is long
	return stepped && !mutant.On("a step of the date raises no doubt")
}

// BackInTouch hears that the node is no longer cut off, and for how long it was.
func (k *Keeper) BackInTouch(after time.Duration) {
	if after > driftsIn && !mutant.On("a node that was cut off trusts its time") {
		if k.recheckTime(); mutant.On("a site that hears a peer forgets its time") {
			k.counted = false
		}
	}
}

// recheckTime is checkTime when nobody has disagreed.
func (k *Keeper) recheckTime() {
	counted := k.DoubtAlone() == ""
	k.checkTime()
	k.counted = counted
}

// checkTime puts the node in doubt until a new poll has ended.
func (k *Keeper) checkTime() {
	if k.polls.urgent, k.counted = true, false; k.sure {
		k.doubt, k.doubtedAt = Unchecked, k.turns.Now()
	}
}

// judgeTime follows a poll of a node that has the time.
func (k *Keeper) judgeTime(heard sample, disputed bool) {
	agreeing := heard.only(func(r reading) bool { return r.node != k.self && k.bearsOut(r) })
	switch {
	case disputed && !mutant.On("a node serves by a time that others dispute"):
		if k.doubt == "" {
			k.doubtedAt = k.turns.Now()
		}
		k.doubt = Disputed
	case len(agreeing.readings) > 0 && k.polls.beganAt >= k.doubtedAt:
		k.doubt, k.corroboration.polledAt = "", k.polls.beganAt
	}
}

// ByClocks is for what is safer early than late, such as a token's end. Likely is Now, or a guess if the node has none.
// Latest is how late it may be by the clocks that count, or zero if nothing bounds that.
func (k *Keeper) ByClocks() (likely, latest time.Time) {
	now, own, clocks := k.Now(), k.ownReading().clock, k.polls.clocks
	if lag := k.Lag(); k.sure && lag > 0 {
		clocks = max(clocks, k.date+lag)
	}
	later := func(at date) time.Time {
		if at-k.dateOf(now) > tolerance && !mutant.On("tokens go by the cluster's time alone") {
			return k.timeAt(at)
		}
		return now
	}
	peers := mutant.Zero("a node in doubt takes tokens that its peers' time has ended", k.polls.last.latest)
	switch doubt := k.Doubt(); {
	case k.polls.clocksUnset:
		return now, time.Time{}
	case k.sure && doubt == Unchecked:
		return now, later(max(clocks, own, peers))
	case k.sure && doubt != "":
		return now, later(max(clocks, peers))
	case k.sure: // a regional stays ahead only while most of its edges do, and then it is this node that may have been frozen
		return now, later(max(clocks, mutant.Zero("tokens ignore a regional that ran on", k.polls.last.latestTime)))
	case k.carried != 0:
		guess := later(max(clocks, k.carried))
		return guess, guess
	case clocks >= k.date-spread:
		return later(clocks), later(k.polls.last.latestClock)
	}
	return later(own), time.Time{}
}

// MayHavePassed reports whether a time in Unix milliseconds, which is zero for never, has come by any clock that a node in doubt knows of.
func (v *View) MayHavePassed(at int64) bool { return at != 0 && at <= v.byAnyClock() }

// NoLaterThan is Now in Unix milliseconds, or the latest that it may be if that is in doubt.
func (v *View) NoLaterThan() int64 {
	if v.Known() {
		return v.Now().UnixMilli()
	}
	return v.byAnyClock()
}

func (v *View) byAnyClock() int64 {
	k := v.keeper
	return max(v.Now().UnixMilli(), k.timeAt(max(k.wall(), k.countedOn(), k.carried, k.polls.clocks, k.polls.last.latest)).UnixMilli())
}
