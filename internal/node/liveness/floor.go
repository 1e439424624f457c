package liveness

import (
	"time"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Syncs carry the time, so whatever a group has stored is within a second of a floor on each disk that holds it. An idle regional syncs for that alone.
const floorEvery = 5 * time.Second

var floorKey = keyspace.Clock.Key("floor")

type storedFloor struct {
	generation uint64
	time       int64         // Unix milliseconds
	clockAhead time.Duration // of that time, or zero
	resumedAt  int64
	lag        time.Duration
}

func (f *storedFloor) Code(c *wire.Coder) {
	wire.Uint(c, &f.generation)
	if wire.Int(c, &f.time); wire.More(c, f.clockAhead != 0 || f.resumedAt != 0) {
		wire.Int(c, &f.clockAhead)
	}
	if wire.More(c, f.resumedAt != 0) {
		wire.Int(c, &f.resumedAt)
		wire.Int(c, &f.lag)
	}
}

func (d *Detector) loadFloor() {
	if value, ok := d.turns.Disk.Get(floorKey); ok {
		wire.MustDecode(value, &d.stored)
		d.generation, d.floor, d.resumedAt = d.stored.generation, d.dateOf(time.UnixMilli(d.stored.time)), d.stored.resumedAt
	}
	d.turns.BeforeSync = append(d.turns.BeforeSync, d.storeFloor)
}

func (d *Detector) floorIsOlder(age time.Duration) bool {
	return (d.stored.generation != d.generation || d.timeAt(d.date).Sub(time.UnixMilli(d.stored.time)).Abs() >= age) && d.TimeKnown()
}

func (d *Detector) storeFloor() {
	if d.floorIsOlder(tolerance) && (d.Regional || !mutant.On("edges keep no floor")) {
		d.stored = storedFloor{generation: d.generation, time: d.timeAt(d.date).UnixMilli(), lag: d.Lag()}
		if d.mayLag() {
			d.stored.resumedAt = d.resumedAt
		}
		if ahead := d.wall() - d.date; d.Regional && ahead > spread {
			d.stored.clockAhead = ahead
		}
		d.turns.Disk.Set(floorKey, wire.Encode(&d.stored))
	}
}

func (d *Detector) tickFloor() {
	due := d.Regional && d.floorIsOlder(floorEvery) && !mutant.On("an idle regional keeps no floor")
	if due && d.turns.Stalled() == 0 {
		d.turns.Dirty()
		d.syncs++ // which is no work, and mustn't end a rest
	}
}
