package liveness

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/node/turn"
)

// Nodes hear of a jump of the regionals' clocks seconds apart. So one that meets a time far beyond its own
// can't tell whether the cluster's clock has gone back or has gone ahead without it, until it has asked again.

// Rechecked reports whether Time rests on what the regionals have said since a moment. If not, it asks them.
func (d *Detector) Rechecked(since time.Duration) bool {
	if len(d.Geography.Neighbours()) == 0 {
		return true
	}
	awaited := !d.outvotes() && d.ticks <= uint64(clockTimeout/turn.Tick)
	for _, r := range d.readings {
		if r.askedAt < since && d.Up(r.peer) {
			awaited = true
			d.Probe(r.peer)
		}
	}
	if awaited && d.turns.Now()-since < clockTimeout {
		return false
	}
	return len(d.readings) == 0 || d.heardHalf(since) && !d.heldBackUnheard(since)
}

// HalfShow reports whether at least half of the regionals go by a time that this node has yet to reach, or a later one.
func (d *Detector) HalfShow(at time.Time) bool {
	wall := d.turns.Clock.Wall()
	own, ahead := d.zeroOf(wall), at.Sub(wall)
	return d.outvotes() && d.half(false, func(r reading) bool { return time.Duration(cmp.Or(r.agreed, r.zero)-own) >= ahead })
}

// heardHalf reports whether at least half of the clocks that have a vote have been read since a moment.
func (d *Detector) heardHalf(since time.Duration) bool {
	return d.half(true, func(r reading) bool { return r.askedAt >= since })
}

// half reports whether at least half of the clocks that have a vote pass a test. Own is the result for this node's.
func (d *Detector) half(own bool, passes func(reading) bool) bool {
	var votes []bool
	if d.Regional {
		votes = append(votes, own)
	}
	for _, r := range d.current() {
		votes = append(votes, passes(r))
	}
	all := len(votes)
	return 2*len(slices.DeleteFunc(votes, func(vote bool) bool { return !vote })) >= all
}

// heldBackUnheard reports whether the time waits for a holdout that hasn't answered since a moment, and may have been put right.
func (d *Detector) heldBackUnheard(since time.Duration) bool {
	own := d.zeroOf(d.turns.Clock.Wall())
	if !d.outvotes() || d.holdBack(d.most(own), own) == d.most(own) || d.Regional && near(own, d.agreed) {
		return false
	}
	return !slices.ContainsFunc(d.readings, func(r reading) bool { return r.askedAt >= since && near(r.zero, d.agreed) })
}
