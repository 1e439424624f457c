// Package clustertime keeps the cluster's time at one node, and says when that node can't go by it.
//
// The time runs by the monotonic clocks, and passes from node to node in the probes of package liveness. What a jump ends can't be brought back,
// so wall clocks only steer it gently (steer.go). They set it in a new cluster (resume.go), or when an operator says so.
package clustertime

import (
	"cmp"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
)

// A date is a clock's reading as of when this node's monotonic clock read zero, since 1970. So it changes only if that clock steps or drifts.
type date = time.Duration

const (
	// tolerance is how far a wall clock may be from the cluster's time and stand for it. A good one is more exact than a reading over the network.
	tolerance = time.Second
	// longPause is the longest that a node may stand still and stay sure of the time. A machine that has slept is told by its firmware for how long.
	longPause = time.Minute
)

// Peers carry the Keeper's questions, and bring the answers to Hear. The failure detector does that.
type Peers interface {
	Up(member.ID) bool
	Isolated() bool
	// Probe asks a peer, unless a question is open. ProbeAtOnce makes sure that one leaves now.
	Probe(member.ID)
	ProbeAtOnce(member.ID)
	// Ping asks once, and begins no verdict.
	Ping(member.ID)
	// ExpectIdleSync says that the next sync is no work, and mustn't end the node's rest.
	ExpectIdleSync()
}

// Geography says whom to ask.
type Geography interface {
	Neighbours() []member.ID
	Regionals() []member.ID
	Abroad(member.ID) bool
}

// A Keeper has one node's share in the cluster's time.
type Keeper struct {
	Regional  bool
	Peers     Peers
	Geography Geography
	// OnCorroboration hears that View.BorneOut may have changed.
	OnCorroboration func()
	// AcceptsJumps has the clocks believed after a stop of any length.
	AcceptsJumps bool
	// Draining reports whether a node is being emptied, or has been.
	Draining func(member.ID) bool

	turns *turn.Turns
	links *frames.Links
	self  member.ID

	date date
	// sure is false from a start, a long pause or an accepted jump until the node has the cluster's time. After a start it counts from its floor meanwhile.
	sure      bool
	doubt     Doubt // never empty unless it is sure
	doubtedAt time.Duration
	counted   bool // its machine has counted the time on since it had no doubt, and nothing has spoken against that
	// generation counts the jumps that operators have accepted. Times and floors of an earlier one mean nothing.
	generation uint64
	floor      date          // that the time had reached when the node was last sure of it, or zero
	carried    date          // through a long pause, or zero. It takes the wall clock's place until the node is sure again
	byUptime   date          // as the last run had it, if the machine hasn't booted since; or zero
	ceiling    date          // beyond which the wall clock is known to be ahead, or zero. See JudgeClock
	resumedAt  int64         // when it last went on from a floor, in Unix milliseconds; or zero. See mayLag
	mostLag    time.Duration // that the stops can have left. Clocks that are further ahead have jumped
	lagsUntil  time.Duration // since 1970, by the lags that it has known
	unset      unsetClock

	furthest      date // since it took the time
	reached       highWater
	corroboration corroboration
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

// New goes on from the disk's floor. The caller sets the Peers and the Geography before the turn ends.
func New(t *turn.Turns, links *frames.Links) *Keeper {
	k := &Keeper{turns: t, links: links, self: links.Self, OnCorroboration: func() {}, Draining: func(member.ID) bool { return false }}
	k.loadFloor()
	k.noteLag(k.stored.lag, k.stored.time)
	k.mostLag += shortStop + spread
	k.tickedAt, k.tickedWall = k.turns.Now(), k.wall()
	k.date = k.tickedWall
	k.loseTime(k.floor, 0)
	return k
}

func (k *Keeper) dateOf(t time.Time) date  { return date(t.UnixNano()) - k.turns.Now() }
func (k *Keeper) timeAt(at date) time.Time { return time.Unix(0, int64(at+k.turns.Now())) }
func (k *Keeper) wall() date               { return k.dateOf(k.turns.Clock.Wall()) }

// Now is the cluster's time, as this node knows it. It falls only when an operator accepts a jump.
func (k *Keeper) Now() time.Time { return k.timeBy(k.turns.Clock.Wall()) }

func (k *Keeper) timeBy(wall time.Time) time.Time {
	k.NotePause()
	return k.raise(&k.reached, k.corrected(wall))
}

// notBelow has the time stand still where it would fall. One that is further off than a node can drift was never the cluster's.
func (k *Keeper) notBelow(mark highWater, t time.Time) time.Time {
	fall := time.Duration(mark.time - t.UnixNano())
	if fall > 0 && fall < longPause && mark.generation == k.generation && !mutant.On("a node's time falls") {
		return time.Unix(0, mark.time)
	}
	return t
}

func (k *Keeper) raise(mark *highWater, t time.Time) time.Time {
	if t = k.notBelow(*mark, t); k.sure {
		*mark = highWater{k.generation, t.UnixNano()}
	}
	return t
}

// standsStill reports whether the time is waiting for a date that is far behind it.
func (k *Keeper) standsStill() bool {
	return k.dateOf(k.notBelow(k.reached, k.timeAt(k.date)))-k.date > spread
}

// NotePause finds out whether the node has stood still for long. A lane can't do so itself.
func (k *Keeper) NotePause() {
	if k.turns.Now()-k.tickedAt > longPause {
		k.wake(k.wall())
	}
}

func (k *Keeper) corrected(wall time.Time) time.Time {
	if (k.dateOf(wall) - k.date).Abs() < tolerance {
		return wall
	}
	return k.timeAt(k.date)
}

// wake follows a long pause. The wall clock measures that, if the monotonic one bears it out.
func (k *Keeper) wake(wall date) {
	pause := k.turns.Now() - k.tickedAt
	floor := k.floor
	if k.sure {
		floor, k.carried = k.date, k.date
	}
	if drift := wall - k.tickedWall; drift.Abs() < pause/50 && !mutant.On("the time drifts in a long pause") {
		if k.date += drift; k.carried != 0 {
			k.carried += drift
		}
	}
	if k.tickedAt, k.tickedWall = k.turns.Now(), wall; !mutant.On("a node is sure of how long it has slept") {
		k.loseTime(max(floor-pause, 0), mutant.Zero("a pause counts as a restart", k.carried))
	}
}

func (k *Keeper) loseTime(floor, carried date) {
	k.sure, k.doubt, k.doubtedAt = false, Unchecked, k.turns.Now()
	k.counted, k.couldChooseAt = false, 0
	k.date, k.floor, k.carried, k.polls = cmp.Or(carried, floor, k.date), floor, carried, polls{}
}

// Tick does the timed work.
func (k *Keeper) Tick() {
	now, wall := k.turns.Clock.Now(), k.turns.Clock.Wall() // in this order, so that a stall between the two can't pass for a step later
	if k.timeBy(wall); k.mayHaveMissedTime() {
		k.recheckTime()
	}
	k.tickedAt, k.tickedWall = k.turns.Now(), date(wall.UnixNano())-now
	k.tickPoll()
	k.tickFloor()
}

// Generation counts the jumps that this node knows to have been accepted.
func (k *Keeper) Generation() uint64 { return k.generation }

// BeginGeneration has the time taken anew from the regionals' clocks, unless that has been done for this generation or a later one.
func (k *Keeper) BeginGeneration(generation uint64) {
	if generation > k.generation {
		k.generation, k.resumedAt, k.unset = generation, 0, unsetClock{}
		k.mostLag, k.lagsUntil = shortStop+spread, 0
		k.loseTime(0, 0)
	}
}

// ClockAhead is how far this node's wall clock is beyond the cluster's time.
func (k *Keeper) ClockAhead() time.Duration {
	wall := k.turns.Clock.Wall()
	return wall.Sub(k.timeBy(wall))
}

// ClocksHaveJumped reports whether this regional has found most of the regionals' clocks beyond the reach of the cluster's time.
func (k *Keeper) ClocksHaveJumped() bool {
	return k.Regional && k.sure && k.polls.clocks != 0 && (k.polls.clocks-k.date).Abs() > service.ClockReach && k.Lag() == 0
}
