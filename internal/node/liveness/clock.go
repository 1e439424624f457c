package liveness

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// clock corrects a wrong wall clock by the median of the regionals'. Timers, expiry and the forgetting of request IDs use it; safety doesn't.
// Edges have no vote: neighbours tend to be wrong together.
type clock struct {
	readings []reading // the latest from each of a few regionals
	votes    []int64   // their zeros in order, between the least and the greatest number
	// agreed is the median of their corrected times, or zero.
	agreed int64
	warnAt time.Duration // of a holdout
	// stored is the last correction, kept on disk for a restart to go by until the regionals have answered.
	stored time.Duration
	pauses pauses
	leaps  leaps
	sleep  sleep
}

type reading struct {
	peer        member.ID
	askedAt, at time.Duration
	zero        int64 // the peer's Unix nanoseconds when this node's monotonic clock read zero
	// agreed is the same by the peer's corrected time, or zero if it has heard too few clocks itself.
	agreed int64
}

const (
	clockPeers     = 8
	clockTimeout   = 2 * time.Second
	clockTolerance = time.Second
)

func (d *Detector) compareClocks(id member.ID, theirs time.Time, reply *pong) {
	latest := reading{peer: id, askedAt: reply.sent, at: d.turns.Now(), zero: theirs.UnixNano() - int64(d.turns.Now())}
	if reply.sure {
		latest.agreed = latest.zero + int64(reply.correction)
	}
	d.readings = slices.DeleteFunc(d.readings, func(r reading) bool { return r.peer == id })
	if len(d.readings) == clockPeers {
		oldest := 0
		if d.lastHoldout() == 0 {
			oldest = 1
		}
		d.readings = slices.Delete(d.readings, oldest, oldest+1)
	}
	d.readings = append(d.readings, latest)
	d.findAgreed()
	d.votes = append(d.votes[:0], math.MinInt64, math.MaxInt64)
	for _, r := range d.readings {
		d.votes = append(d.votes, r.zero)
	}
	if d.agreed != 0 && !mutant.On("the first clocks that a node hears outvote the rest") {
		d.votes = append(d.votes, slices.Repeat([]int64{d.agreed}, d.unheard())...)
	}
	slices.Sort(d.votes)
}

// unheard counts the clocks that a node which has just started has yet to read. Most of those that it has read may be only half of all.
func (d *Detector) unheard() int {
	if d.ticks > uint64(clockTimeout/turn.Tick) {
		return 0
	}
	return max(min(d.Geography.RegionalNeighbours(), clockPeers)-len(d.readings), 0)
}

// sure reports whether other nodes may go by this one's time.
func (d *Detector) sure() bool {
	return d.outvotes() && (d.unheard() == 0 || mutant.On("a node vouches for the time before it has heard every clock"))
}

// outvotes reports whether the readings are enough to overrule one wrong clock.
func (d *Detector) outvotes() bool { return len(d.readings) >= 3 || d.Regional && len(d.readings) == 2 }

// TimeKnown is false just after a start or a long pause, while Time may still be wrong, and for as long as nothing settles a doubt. Nothing should fall due meanwhile.
func (d *Detector) TimeKnown() bool {
	if d.outvotes() {
		return !d.drowsy()
	}
	_, doubtful := d.guess(d.zeroOf(d.turns.Clock.Wall()))
	return !doubtful && d.ticks > uint64(clockTimeout/turn.Tick)
}

// AwaitsTime reports whether a node that has just started or woken should run no call yet, in a group with work due at wake or none.
// Any regional that shows the same time will do, unless that time would end something.
func (d *Detector) AwaitsTime(wake int64) bool {
	if d.drowsy() {
		return true
	}
	if d.ticks > uint64(clockTimeout/turn.Tick) || d.agreed != 0 || d.outvotes() || d.isolated || len(d.Geography.Neighbours()) == 0 {
		return false
	}
	_, doubtful := d.guess(d.zeroOf(d.turns.Clock.Wall()))
	return doubtful || len(d.readings) == 0 || wake != 0 && wake <= d.Time().UnixMilli()
}

func (d *Detector) openClock() {
	if value, ok := d.turns.Disk.Get(keyspace.Clock.Start()); ok {
		n, _ := binary.Varint(value)
		d.stored = time.Duration(n)
	}
	d.watchClocks()
}

func (d *Detector) tickClock() {
	d.tickSleep()
	d.Leap()
	d.tickHoldout()
	if offset := d.offset(d.turns.Clock.Wall()); (offset-d.stored).Abs() >= clockTolerance/2 && d.outvotes() {
		d.stored = offset
		d.turns.Disk.Set(keyspace.Clock.Start(), binary.AppendVarint(nil, int64(offset)))
		d.turns.DirtyLazily()
	}
}

// Time is the wall clock, corrected. The median is taken afresh, so that a step of this node's clock never shows.
func (d *Detector) Time() time.Time {
	wall := d.turns.Clock.Wall()
	return wall.Add(d.offset(wall))
}

func (d *Detector) zeroOf(wall time.Time) int64 { return wall.UnixNano() - int64(d.turns.Now()) }

func (d *Detector) offset(wall time.Time) time.Duration {
	own := d.zeroOf(wall)
	var zero int64
	if d.outvotes() {
		zero = d.holdBack(d.most(own), own)
	} else {
		zero, _ = d.guess(own)
	}
	if agree(zero, own) {
		return 0
	}
	return time.Duration(zero - own)
}

// most is the median of the clocks that have a vote. Of two in the middle it takes the nearer to the agreed time, so that half of the clocks
// can't move that; or the earlier, if none is agreed yet.
func (d *Detector) most(own int64) int64 {
	count, nth := len(d.votes)-2, func(i int) int64 { return d.votes[i+1] }
	if d.Regional {
		count, nth = count+1, func(i int) int64 { return min(max(own, d.votes[i]), d.votes[i+1]) }
	}
	early, late := nth((count-1)/2), nth(count/2)
	if late-d.agreed < d.agreed-early && !mutant.On("a split of the clocks goes to the slow half") {
		return late
	}
	return early
}

func agree(a, b int64) bool { return time.Duration(a-b).Abs() < clockTolerance }

// guess is for a node that has heard too few regionals. Its last run's correction counts only if no regional knows better: the clock may have been set since.
func (d *Detector) guess(own int64) (zero int64, doubtful bool) {
	for _, r := range slices.Backward(d.readings) {
		if r.agreed != 0 {
			return r.agreed, false
		}
	}
	corrected := own + int64(d.stored)
	for _, r := range d.readings {
		if agree(r.zero, corrected) {
			return corrected, false
		}
	}
	for _, r := range d.readings {
		if agree(r.zero, own) {
			return own, false
		}
	}
	if len(d.readings) == 2 && agree(d.readings[0].zero, d.readings[1].zero) {
		return d.readings[0].zero, false
	}
	return corrected, len(d.readings) > 0 || d.stored != 0
}
