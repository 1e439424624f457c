package liveness

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/turn"
)

// clock corrects a wrong wall clock by the median of the regionals'. Timers, expiry and the forgetting of request IDs use it; safety doesn't.
// Edges have no vote: neighbours tend to be wrong together.
type clock struct {
	readings []reading // the latest from each of a few regionals
	// The median of those and this node's own is its own, if that lies between these, and otherwise the nearer of them.
	earliest, latest int64
	// stored is the last correction, kept on disk for a restart to go by until enough regionals have answered.
	stored time.Duration
	pauses pauses
}

type reading struct {
	peer member.ID
	zero int64 // the peer's Unix nanoseconds when this node's monotonic clock read zero
}

const (
	clockPeers     = 8
	clockTimeout   = 2 * time.Second
	clockTolerance = time.Second
)

func (d *Detector) compareClocks(id member.ID, theirs time.Time) {
	d.readings = slices.DeleteFunc(d.readings, func(r reading) bool { return r.peer == id })
	d.readings = append(d.readings[max(0, len(d.readings)+1-clockPeers):], reading{id, theirs.UnixNano() - int64(d.turns.Now())})
	zeros := append(make([]int64, 0, clockPeers+2), math.MinInt64, math.MaxInt64)
	for _, r := range d.readings {
		zeros = append(zeros, r.zero)
	}
	slices.Sort(zeros)
	d.earliest, d.latest = zeros[len(zeros)/2-1], zeros[(len(zeros)+1)/2]
	if !d.Regional && d.outvotes() {
		d.earliest, d.latest = zeros[(len(zeros)-1)/2], zeros[len(zeros)/2]
	}
}

// outvotes reports whether the readings are enough to overrule one wrong clock.
func (d *Detector) outvotes() bool { return len(d.readings) >= 3 || d.Regional && len(d.readings) == 2 }

// TimeKnown is false just after a start, while Time may still be wrong. Nothing should fall due meanwhile.
func (d *Detector) TimeKnown() bool { return d.outvotes() || d.ticks > uint64(clockTimeout/turn.Tick) }

func (d *Detector) openClock() {
	if value, ok := d.turns.Disk.Get(keyspace.Clock.Start()); ok {
		n, _ := binary.Varint(value)
		d.stored = time.Duration(n)
	}
	d.watchClocks()
}

func (d *Detector) tickClock() {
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

func (d *Detector) offset(wall time.Time) time.Duration {
	if len(d.readings) == 0 || d.stored != 0 && !d.outvotes() {
		return d.stored
	}
	zero := wall.UnixNano() - int64(d.turns.Now())
	if offset := time.Duration(min(max(zero, d.earliest), d.latest) - zero); offset.Abs() >= clockTolerance {
		return offset
	}
	return 0
}
