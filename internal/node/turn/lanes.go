package turn

import (
	"math/rand/v2"
	"reflect"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/quota"
	"tagalong/internal/wire"
)

// NewAgenda makes the next lane's agenda, with a way of its own to the disk, the runner and chance.
func (t *Turns) NewAgenda() *Agenda {
	a := &Agenda{Env: new(*t.Env), Run: t.Run, Fresh: t.Fresh, Lane: len(t.agendas) - 1, Lanes: t.Lanes, turns: t, reading: t.reading}
	t.agendas, a.cover = append(t.agendas, a), t.cover
	t.catchUp(a)
	if a.Share("bytes written", &a.written); a.Lanes > 1 {
		a.Disk, a.Runner = countedDisk{t.Threads.Disk(a.Lane), &a.written}, t.Threads.Runner(a.Lane)
		var seed [32]byte
		for i := range seed {
			seed[i] = byte(t.Rand.Uint64())
		}
		a.Rand = rand.New(rand.NewChaCha8(seed))
	}
	return a
}

// Has reports whether a bucket is this lane's.
func (a *Agenda) Has(bucket wire.Bucket) bool { return bucket.Lane(a.Lanes) == a.Lane }

// Part is a lane's part of an amount that holds for the whole node.
func (a *Agenda) Part(amount int) int { return (amount + a.Lanes - 1) / a.Lanes }

// Slice is a lane's part of some of a turn's time: all of it on a thread of its own.
func (a *Agenda) Slice(whole time.Duration) time.Duration {
	if a.Forked() {
		return whole
	}
	return whole / time.Duration(max(a.turns.BusyLanes, 1))
}

// WholeDisk has every lane's keys. It is for the start of a run.
func (a *Agenda) WholeDisk() env.Reader { return a.turns.Disk }

// Forked reports whether other lanes may be running too.
func (a *Agenda) Forked() bool { return a.turns.sums.Forked() }

// Fork runs a step of each lane at once. Meanwhile each reads the clock for itself, and the shared parts' time stands still.
func (t *Turns) Fork(step func(lane int)) {
	t.Forks++
	t.StirLanes()
	t.Arrive()
	t.Now()
	lanes := t.agendas[1:]
	for _, a := range lanes {
		a.own, a.reading = *t.reading, &a.own
	}
	t.sums.Fork()
	t.Threads.Fork(step)
	t.sums.Join()
	for _, a := range lanes {
		a.reading = t.reading
	}
	t.Arrive()
}

// Siblings adds one lane's part to the list of all lanes' parts of its type, in their order. No part may use another while Forked.
func Siblings[T any](a *Agenda, part T) *[]T {
	all, _ := a.turns.siblings[reflect.TypeFor[T]()].(*[]T)
	if all == nil {
		all = new([]T)
		a.turns.siblings[reflect.TypeFor[T]()] = all
	}
	*all = append(*all, part)
	return all
}

// Share is that of the node's quota.Sums.
func (a *Agenda) Share(name string, s *quota.Sum) { a.turns.sums.Share(name, s) }
