package liveness

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

const (
	// spread is how far apart two nodes may be that have the same time.
	spread = 2 * tolerance
	// firstClocks is how many regionals a new cluster needs to outvote a wrong clock. No group can be born before it has so many.
	firstClocks = 3
)

// resume finds the time for a node that isn't sure of it: from the nodes that have kept it, or else from the clocks.
func (d *Detector) resume(heard census) {
	floor := mutant.Zero("the time has no floor", heard.latest())
	if kept, ok := heard.keptTime(floor); ok {
		d.takeTime(kept)
		return
	}
	floor = max(floor, mutant.Zero("the time has no floor", mutant.Zero("an edge guesses a time below its own floor", d.floor)))
	clocks, voters := heard.clocks(), heard.regionals
	quorum := 2*len(clocks) > voters || mutant.On("one regional sets the time")
	if !quorum { // then it is only a guess, and any peer may keep it from ending something early
		clocks, voters = heard.sorted(reading.best), len(heard.readings)
	}
	// The time may have been on its way back to right clocks. If those had no vote, a single one that is ahead would win.
	least := floor - spread - mutant.Zero("clocks that the time was following have no vote", service.ClockReach)
	possible := slices.DeleteFunc(slices.Clone(clocks), func(clock date) bool { return floor != 0 && clock < least })
	switch {
	case len(possible) == 0, !quorum && 2*len(possible) <= voters && !mutant.On("a peer takes a node with no clock ahead"):
		d.date = floor + floorEvery + tolerance
	case mutant.On("half of the clocks set the time ahead"):
		d.date = possible[len(possible)/2]
	default: // the latest that most have reached, since a time that is behind ends nothing
		d.date = max(possible[max(len(possible)-1-voters/2, 0)], floor)
	}
	if !quorum {
		d.holdGuessBack(heard, floor)
	}
	complete := heard.complete || floor == 0 && len(clocks) == voters
	if d.Regional && quorum && complete && (voters >= firstClocks || d.stored.time != 0 || mutant.On("the founder's clock sets the time")) {
		d.takeTime(d.date)
	}
}

// holdGuessBack heeds each sign that the clocks in reach are ahead: a peer's time, or what the last run knew of its own clock.
// A sign that is below the floor is false, since that peer was frozen, or that clock has been put right.
func (d *Detector) holdGuessBack(heard census, floor date) {
	var signs []date
	if !mutant.On("a guess passes the time that a peer has kept") {
		signs = heard.only(isSure).times()
	}
	if d.stored.clockAhead > 0 && d.stored.generation == d.generation && d.carried == 0 && !mutant.On("a guess forgets that the clock was ahead") {
		signs = append(signs, d.wall()-d.stored.clockAhead)
	}
	for _, sign := range signs {
		if sign >= floor-spread {
			d.date = min(d.date, max(sign, floor))
		}
	}
}

func (d *Detector) takeTime(time date) {
	d.date, d.sure, d.sureSince, d.carried = time, true, d.turns.Now(), 0
}

func (r reading) best() date {
	if r.sure {
		return r.time
	}
	return r.clock
}

// keptTime is that of the nodes which are sure of it. One that is below the floor has been frozen, unless most regionals are.
func (c census) keptTime(floor date) (_ date, ok bool) {
	sure := c.only(isSure)
	if 2*len(sure.only(isRegional).readings) <= c.regionals {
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
