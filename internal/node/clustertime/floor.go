package clustertime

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

func (k *Keeper) loadFloor() {
	if value, ok := k.turns.Disk.Get(floorKey); ok {
		wire.MustDecode(value, &k.stored)
		k.generation, k.floor, k.resumedAt = k.stored.generation, k.dateOf(time.UnixMilli(k.stored.time)), k.stored.resumedAt
	}
	k.turns.BeforeSync = append(k.turns.BeforeSync, k.storeFloor)
}

func (k *Keeper) floorIsOlder(age time.Duration) bool {
	return (k.stored.generation != k.generation || k.timeAt(k.date).Sub(time.UnixMilli(k.stored.time)).Abs() >= age) && k.Known()
}

func (k *Keeper) storeFloor() {
	if k.floorIsOlder(tolerance) && (k.Regional || !mutant.On("edges keep no floor")) {
		k.stored = storedFloor{generation: k.generation, time: k.timeAt(k.date).UnixMilli(), lag: k.Lag()}
		if k.mayLag() {
			k.stored.resumedAt = k.resumedAt
		}
		if ahead := k.wall() - k.date; k.Regional && ahead > spread {
			k.stored.clockAhead = ahead
		}
		k.turns.Disk.Set(floorKey, wire.Encode(&k.stored))
	}
}

func (k *Keeper) tickFloor() {
	due := k.Regional && k.floorIsOlder(floorEvery) && !mutant.On("an idle regional keeps no floor")
	if due && k.turns.Stalled() == 0 {
		k.turns.Dirty()
		k.Peers.ExpectIdleSync()
	}
}
