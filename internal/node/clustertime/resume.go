package clustertime

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

const (
	// spread is how far apart two nodes may be that have the same time.
	spread = 2 * tolerance
	// shortStop is the longest stop of every node that the cluster goes on from by itself: ten minutes, and the age of a floor.
	// A longer one would leave its time far behind for days.
	shortStop = 10*time.Minute + floorEvery + spread
)

// JudgeClock follows a start. A clock that is known to be ahead can't show how long the stop took, until it has been set back.
// ByUptime is the cluster's time as the machine has counted it on from an earlier run, or zero after a boot.
func (k *Keeper) JudgeClock(byUptime time.Time, uptime time.Duration) {
	if !byUptime.IsZero() && k.dateOf(byUptime) >= k.floor-spread {
		k.byUptime = k.dateOf(byUptime)
	}
	// A clock that is far from the count may show that the machine was frozen.
	if off := k.wall() - k.byUptime; !k.Regional && k.countedOn() != 0 && -spread <= off && off <= k.stored.lag+spread && !mutant.On("a restarted site forgets its time") {
		k.date, k.counted = max(k.byUptime, k.floor), true
	}
	k.judgeBoot(uptime)
	ahead := k.stored.clockAhead
	switch {
	case !k.Regional:
	case k.mayLag() && !mutant.On("clocks that the time was catching up with have no vote"):
	case k.byUptime != 0 && !mutant.On("a clock may outrun the uptime in a restart"):
		k.ceiling = k.byUptime + spread + tolerance
	case ahead > spread && k.wall()-ahead >= k.floor-spread && !mutant.On("a clock that was ahead before a stop dates it"):
		k.ceiling = k.wall() - ahead + spread
	}
}

// countedOn is byUptime, until the node has had the cluster's time.
func (k *Keeper) countedOn() date {
	if k.furthest != 0 || k.floor == 0 {
		return 0
	}
	return k.byUptime
}

// LastRunsTime is what the time would be if the node's last run had gone on, or zero if that isn't known.
func (v *View) LastRunsTime() time.Time {
	if k := v.keeper; k.byUptime != 0 {
		return k.timeAt(k.byUptime)
	}
	return time.Time{}
}

// resume finds the time for a node that lacks it: from the nodes that have kept it, or else from the floors and the regionals' clocks.
func (k *Keeper) resume(heard sample) {
	floor := heard.latest()
	if kept, ok := heard.keptTime(floor); ok {
		if k.takeTime(kept); len(heard.only(isSure).only(isUnset).readings) == 0 {
			k.trustClock()
		}
		return
	}
	floor = mutant.Zero("the time has no floor", max(floor, k.floor))
	k.doubt = Unchecked
	complete := heard.complete || floor == 0 && len(heard.clocks()) == heard.regionals
	founded := heard.regionals >= service.FewestClocks || k.stored.time != 0 || mutant.On("the founder's clock sets the time")
	if complete && floor != 0 && mutant.On("a node that hears too few regionals goes on from its floor") && !heard.hasMostClocks() {
		k.takeTime(floor)
	}
	if !complete || !founded || !heard.hasMostClocks() {
		return
	}
	if clock, ok := k.clockAfterStop(heard, floor); !ok && floor == 0 {
		k.doubt = ClocksDisagree
	} else if !ok {
		k.doubt = NeedsOperator
	} else if k.Regional && floor != 0 {
		k.goOn(heard, clock, floor)
	} else if k.Regional && !k.leavesChoice(heard) {
		k.takeTime(clock)
	}
}

func (k *Keeper) sinceCouldChoose() time.Duration {
	k.couldChooseAt = cmp.Or(k.couldChooseAt, k.turns.Now())
	return k.turns.Now() - k.couldChooseAt
}

// leavesChoice reports whether a regional with a lower ID is to choose a new cluster's time. Two that have heard different clocks would choose different times.
// That one may be out of most clocks' reach, so the wait has an end.
func (k *Keeper) leavesChoice(heard sample) bool {
	lower := slices.ContainsFunc(heard.readings, func(r reading) bool { return r.regional && r.node < k.self })
	return lower && k.stored.time == 0 && k.sinceCouldChoose() < timeAwaited+pollTimeout
}

// clockAfterStop gives the latest time that most regionals' clocks have reached, and whether that can be believed.
func (k *Keeper) clockAfterStop(heard sample, floor date) (_ date, ok bool) {
	clocks, needed, within := heard.clocks(), heard.regionals/2+1, spread
	if floor == 0 && (k.generation == 0 || mutant.On("a jump is accepted by clocks that disagree")) || // the cluster is new
		k.AcceptsJumps || mutant.On("clocks are believed after a stop of any length") {
		return clocks[len(clocks)-needed], true
	}
	if floor == 0 { // an operator has seen most clocks agree, but those need not be the ones that were heard
		return latestAgreed(clocks, needed, service.ClockReach+spread)
	}
	// The time may have been on its way back to right clocks.
	least := floor - spread - mutant.Zero("clocks that the time was following have no vote", service.ClockReach)
	most := max(floor+mutant.Zero("two stops share one bound", k.stored.lag)+shortStop, k.carried+service.ClockReach)
	all := len(clocks) == heard.regionals
	clocks = heard.only(func(r reading) bool { return least <= r.clock && r.clock <= most && !r.fast }).clocks()
	if all { // then every regional comes to the same end
		if within = service.ClockReach; 2*len(clocks) == heard.regionals {
			needed = max(len(clocks), 2)
		}
	}
	if mutant.On("one regional sets the time") {
		needed = 1
	}
	return latestAgreed(clocks, needed, within)
}

// latestAgreed is the latest date that enough of some sorted clocks have reached, and are close to.
func latestAgreed(clocks []date, needed int, within time.Duration) (_ date, ok bool) {
	for first := len(clocks) - needed; first >= 0; first-- {
		if clocks[first+needed-1]-clocks[first] <= within || mutant.On("clocks that disagree set the time") {
			return clocks[first], true
		}
	}
	return 0, false
}

func (k *Keeper) takeTime(time date) {
	k.date, k.furthest, k.sure, k.doubt, k.carried, k.ceiling = time, time, true, "", 0, 0
}

// keptTime is that of the nodes which are sure of it. One that is below the floor has been frozen, unless most regionals are.
func (s sample) keptTime(floor date) (_ date, ok bool) {
	sure := s.only(isSure)
	if 2*len(sure.only(isRegional).readings) <= s.regionals {
		sure = sure.only(func(r reading) bool { return r.time >= floor-spread })
	}
	if times := sure.only(isRegional).times(); len(times) > 0 && !mutant.On("a node that starts ignores the regionals' time") {
		return times[len(times)/2], true
	}
	times := sure.only(isEdge).times()
	if len(times) == 1 && mutant.On("one edge sets the time") {
		return times[0], true
	}
	if len(times) < 2 || times[1]-times[0] > spread || mutant.On("a node that starts ignores the edges' time") {
		return 0, false
	}
	return times[(len(times)-1)/2], true
}
