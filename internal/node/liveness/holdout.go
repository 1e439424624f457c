package liveness

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

// What a jump ahead ends can't be brought back, so the time follows one only when every regional in hearing has made it.
// Until then it goes by the holdouts: the clocks that still show the time which the regionals have agreed on.

// holdoutLasts is how long a regional that has fallen silent may hold the time back.
const holdoutLasts = time.Minute

// current gives the readings that are not much older than the latest.
func (d *Detector) current() []reading {
	latest := d.readings[len(d.readings)-1].at
	return d.readings[slices.IndexFunc(d.readings, func(r reading) bool { return latest-r.at < holdoutLasts }):]
}

// findAgreed takes the later of two times, so that one regional which has slept can't hold back another.
func (d *Detector) findAgreed() {
	var zeros []int64
	for _, r := range d.current() {
		if r.agreed != 0 {
			zeros = append(zeros, r.agreed)
		}
	}
	if d.agreed = 0; len(zeros) > 0 {
		d.agreed = median(zeros)
	}
}

func median(zeros []int64) int64 {
	slices.Sort(zeros)
	return zeros[len(zeros)/2]
}

// holdBack gives the time to go by, when most clocks show one and this node's another.
func (d *Detector) holdBack(most, own int64) int64 {
	putRight := d.Regional && near(most, d.leaps.origin)
	if d.agreed == 0 || time.Duration(most-d.agreed) < leastLeap || putRight || mutant.On("the time jumps with most clocks") {
		return most
	}
	var holdouts []int64
	if d.Regional && near(own, d.agreed) {
		holdouts = append(holdouts, own)
	}
	for _, r := range d.current() {
		if near(r.zero, d.agreed) {
			holdouts = append(holdouts, r.zero)
		}
	}
	switch {
	case len(holdouts) > 0:
		return median(holdouts)
	case d.ticks < startTicks: // it may have yet to hear one
		return d.agreed
	}
	return most
}

// lastHoldout is the place among the readings of the one that keeps the time from jumping, or -1.
func (d *Detector) lastHoldout() int {
	if own := d.zeroOf(d.turns.Clock.Wall()); !d.outvotes() || d.holdBack(d.most(own), own) == d.most(own) {
		return -1
	}
	for i, r := range slices.Backward(d.readings) {
		if near(r.zero, d.agreed) {
			return i
		}
	}
	return -1
}

// tickHoldout asks a holdout often, so that the time goes on soon after it has been put right.
func (d *Detector) tickHoldout() {
	const askEvery = uint64(250 * time.Millisecond / turn.Tick)
	if d.ticks%askEvery != 0 {
		return
	}
	i := d.lastHoldout()
	if i < 0 {
		d.warnAt = 0
		return
	}
	id, now := d.readings[i].peer, d.turns.Now()
	if d.Probe(id); d.warnAt == 0 {
		d.warnAt = now + leastLeap
	} else if now > d.warnAt {
		d.warnAt = now + time.Minute
		d.turns.Log.Warn("most regionals' clocks have jumped ahead, and the time follows only when all have", "behind", d.links.Name(id))
	}
}
