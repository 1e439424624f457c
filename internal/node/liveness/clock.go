package liveness

import (
	"cmp"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
)

// The cluster's time runs by the monotonic clocks, and passes from node to node. What a jump ends can't be brought back, so wall clocks
// only steer it gently (steer.go). They set it in a new cluster (resume.go), or when an operator says so.

// A date is a clock's reading as of when this node's monotonic clock read zero, since 1970. So it changes only if that clock steps or drifts.
type date = time.Duration

const (
	// tolerance is how far a wall clock may be from the cluster's time and stand for it. A good one is more exact than a reading over the network.
	tolerance = time.Second
	// longPause is the longest that a node may stand still and stay sure of the time. A machine that has slept is told by its firmware for how long.
	longPause = time.Minute
)

type clock struct {
	date date
	// sure is false from a start, a long pause or an accepted jump until the node has the cluster's time. After a start it counts from its floor meanwhile.
	sure       bool
	doubt      Doubt // never empty unless it is sure
	doubtedAt  time.Duration
	onlyPaused bool // is the cause of that doubt, and the monotonic clock has run through it
	// generation counts the jumps that operators have accepted. Times and floors of an earlier one mean nothing.
	generation uint64
	floor      date  // that the time had reached when the node was last sure of it, or zero
	carried    date  // through a long pause, or zero. It takes the wall clock's place until the node is sure again
	byUptime   date  // as the last run had it, if the machine hasn't booted since; or zero
	ceiling    date  // beyond which the wall clock is known to be ahead, or zero. See JudgeClock
	resumedAt  int64 // when it last went on from a floor, in Unix milliseconds; or zero. See mayLag
	unset      unsetClock

	furthest      date // since it took the time
	reached       highWater
	witnesses     witnesses
	couldChooseAt time.Duration // the time, since it last lacked that; or zero
	tickedAt      time.Duration
	tickedWall    date
	stored        storedFloor
	polls         polls
	regionalClock date // the last that was read
}

// highWater is the latest time that has been given out, in Unix nanoseconds.
type highWater struct {
	generation uint64
	time       int64
}

func (d *Detector) openClock() {
	d.loadFloor()
	d.tickedAt, d.tickedWall = d.turns.Now(), d.wall()
	d.date = d.tickedWall
	d.loseTime(d.floor, 0)
}

func (d *Detector) dateOf(t time.Time) date  { return date(t.UnixNano()) - d.turns.Now() }
func (d *Detector) timeAt(at date) time.Time { return time.Unix(0, int64(at+d.turns.Now())) }
func (d *Detector) wall() date               { return d.dateOf(d.turns.Clock.Wall()) }

// Time is the cluster's time, as this node knows it. It falls only when an operator accepts a jump.
func (d *Detector) Time() time.Time { return d.timeBy(d.turns.Clock.Wall()) }

func (d *Detector) timeBy(wall time.Time) time.Time {
	d.NotePause()
	return d.raise(&d.reached, d.corrected(wall))
}

// notBelow has the time stand still where it would fall. One that is further off than a node can drift was never the cluster's.
func (d *Detector) notBelow(mark highWater, t time.Time) time.Time {
	fall := time.Duration(mark.time - t.UnixNano())
	if fall > 0 && fall < longPause && mark.generation == d.generation && !mutant.On("a node's time falls") {
		return time.Unix(0, mark.time)
	}
	return t
}

func (d *Detector) raise(mark *highWater, t time.Time) time.Time {
	if t = d.notBelow(*mark, t); d.sure {
		*mark = highWater{d.generation, t.UnixNano()}
	}
	return t
}

// standsStill reports whether the time is waiting for a date that is far behind it.
func (d *Detector) standsStill() bool {
	return d.dateOf(d.notBelow(d.reached, d.timeAt(d.date)))-d.date > spread
}

// NotePause finds out whether the node has stood still for long. A lane can't do so itself.
func (d *Detector) NotePause() {
	if d.turns.Now()-d.tickedAt > longPause {
		d.wake(d.wall())
	}
}

func (d *Detector) corrected(wall time.Time) time.Time {
	if (d.dateOf(wall) - d.date).Abs() < tolerance {
		return wall
	}
	return d.timeAt(d.date)
}

// wake follows a long pause. The wall clock measures that, if the monotonic one bears it out.
func (d *Detector) wake(wall date) {
	pause := d.turns.Now() - d.tickedAt
	floor := d.floor
	if d.sure {
		floor, d.carried = d.date, d.date
	}
	if drift := wall - d.tickedWall; drift.Abs() < pause/50 && !mutant.On("the time drifts in a long pause") {
		if d.date += drift; d.carried != 0 {
			d.carried += drift
		}
	}
	if d.tickedAt, d.tickedWall = d.turns.Now(), wall; !mutant.On("a node is sure of how long it has slept") {
		d.loseTime(max(floor-pause, 0), mutant.Zero("a pause counts as a restart", d.carried))
	}
}

func (d *Detector) loseTime(floor, carried date) {
	d.sure, d.doubt, d.doubtedAt = false, Unchecked, d.turns.Now()
	d.onlyPaused, d.couldChooseAt = false, 0
	d.date, d.floor, d.carried, d.polls = cmp.Or(carried, floor, d.date), floor, carried, polls{}
}

func (d *Detector) tickClock() {
	now, wall := d.turns.Clock.Now(), d.turns.Clock.Wall() // in this order, so that a stall between the two can't pass for a step later
	if d.timeBy(wall); d.mayHaveMissedTime() {
		onlyPaused := d.TimeDoubtAlone() == ""
		d.checkTime()
		d.onlyPaused = onlyPaused
	}
	d.tickedAt, d.tickedWall = d.turns.Now(), date(wall.UnixNano())-now
	d.tickPoll()
	d.tickFloor()
}

// Generation counts the jumps that this node knows to have been accepted.
func (d *Detector) Generation() uint64 { return d.generation }

// BeginGeneration has the time taken anew from the regionals' clocks, unless that has been done for this generation or a later one.
func (d *Detector) BeginGeneration(generation uint64) {
	if generation > d.generation {
		d.generation, d.resumedAt, d.unset = generation, 0, unsetClock{}
		d.loseTime(0, 0)
	}
}

// ClockAhead is how far this node's wall clock is beyond the cluster's time.
func (d *Detector) ClockAhead() time.Duration {
	wall := d.turns.Clock.Wall()
	return wall.Sub(d.timeBy(wall))
}

// ClocksHaveJumped reports whether this regional has found most of the regionals' clocks beyond the reach of the cluster's time.
func (d *Detector) ClocksHaveJumped() bool {
	return d.Regional && d.sure && d.polls.clocks != 0 && (d.polls.clocks-d.date).Abs() > service.ClockReach && d.Lag() == 0
}
