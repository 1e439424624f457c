package liveness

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

// TimeDoubt changes nothing, so it also finds what the next tick will.
func (d *Detector) TimeDoubt() Doubt {
	switch {
	case d.doubt != "":
		return d.doubt
	case d.mayHaveMissedTime():
		return Unchecked
	case d.standsStill() && !mutant.On("a node serves while its time stands still"):
		return Disputed
	}
	return ""
}

// TimeDoubtAlone is TimeDoubt for a site that is cut off. A short pause has left it no further out of touch than running would have.
func (d *Detector) TimeDoubtAlone() Doubt {
	ranThrough := !d.stepped() && !d.standsStill() && d.turns.Now()-d.tickedAt <= longPause
	if ranThrough && (d.doubt == "" || d.doubt == Unchecked && d.onlyPaused) && !mutant.On("a short pause stops a cut-off site") {
		return ""
	}
	return d.TimeDoubt()
}

// TimeKnown reports whether dates may be stored, and fall due.
func (d *Detector) TimeKnown() bool { return d.TimeDoubt() == "" }

// AwaitsTime reports whether a doubt is so young that it is probably about to end.
func (d *Detector) AwaitsTime() bool {
	return (d.doubtIsYoung() || d.mayHaveMissedTime()) && !d.isolated && len(d.Geography.Neighbours()) > 0
}

func (d *Detector) doubtIsYoung() bool {
	return d.doubt != "" && d.turns.Now()-d.doubtedAt < timeAwaited+pollAhead
}

// mayHaveMissedTime is true after a pause, and after a step of the date ahead, which is how a guest looks that its hypervisor has frozen.
func (d *Detector) mayHaveMissedTime() bool {
	return d.stepped() || d.turns.Now()-d.tickedAt > driftsIn
}

func (d *Detector) stepped() bool {
	wall := date(d.turns.Clock.Wall().UnixNano())
	stepped := wall-d.turns.Now()-d.tickedWall > tolerance && wall-d.turns.Clock.Now()-d.tickedWall > tolerance // or else the turn is long
	return stepped && !mutant.On("a step of the date raises no doubt")
}

// checkTime puts the node in doubt until a new poll has ended.
func (d *Detector) checkTime() {
	if d.polls.urgent = true; d.sure {
		d.doubt, d.doubtedAt, d.onlyPaused = Unchecked, d.turns.Now(), false
	}
}

// judgeTime follows a poll of a node that has the time.
func (d *Detector) judgeTime(heard census, disputed bool) {
	witnesses := heard.only(func(r reading) bool { return r.node != d.self && d.bearsOut(r) })
	switch {
	case disputed && !mutant.On("a node serves by a time that others dispute"):
		if d.doubt == "" {
			d.doubtedAt = d.turns.Now()
		}
		d.doubt = Disputed
	case len(witnesses.readings) > 0 && d.polls.beganAt >= d.doubtedAt:
		d.doubt, d.witnesses.polledAt = "", d.polls.beganAt
	}
}

// TimeByClocks is for what is safer early than late, such as a token's end. Likely is Time, or a guess if the node has none.
// Latest is how late it may be by the clocks that count, or zero if nothing bounds that.
func (d *Detector) TimeByClocks() (likely, latest time.Time) {
	now, own, clocks := d.Time(), d.ownReading().clock, d.polls.clocks
	if lag := d.Lag(); d.sure && lag > 0 {
		clocks = max(clocks, d.date+lag)
	}
	later := func(at date) time.Time {
		if at-d.dateOf(now) > tolerance && !mutant.On("tokens go by the cluster's time alone") {
			return d.timeAt(at)
		}
		return now
	}
	peers := mutant.Zero("a node in doubt takes tokens that its peers' time has ended", d.polls.last.latest)
	switch doubt := d.TimeDoubt(); {
	case d.polls.clocksUnset:
		return now, time.Time{}
	case d.sure && doubt == Unchecked:
		return now, later(max(clocks, own, peers))
	case d.sure && doubt != "":
		return now, later(max(clocks, peers))
	case d.sure:
		return now, later(clocks)
	case d.carried != 0:
		guess := later(max(clocks, d.carried))
		return guess, guess
	case clocks >= d.date-spread:
		return later(clocks), later(d.polls.last.latestClock)
	}
	return later(own), time.Time{}
}

// MayHavePassed reports whether a time in Unix milliseconds, which is zero for never, has come by any clock that a node in doubt knows of.
func (v *View) MayHavePassed(at int64) bool {
	d := v.detector
	return at != 0 && at <= max(v.Time().UnixMilli(), d.timeAt(max(d.wall(), d.carried, d.polls.clocks, d.polls.last.latest)).UnixMilli())
}
