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
	a := &Agenda{Env: new(*t.Env), Run: t.Run, Fresh: t.Fresh, Lane: len(t.agendas) - 1, Lanes: t.Lanes, turns: t, hub: t, reading: t.reading}
	a.sums.Totals = t.sums.Totals
	a.posted.Open(a)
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
	if a.detached {
		return whole
	}
	return whole / time.Duration(max(a.turns.BusyLanes, 1))
}

// WholeDisk has every lane's keys. It is for the start of a run.
func (a *Agenda) WholeDisk() env.Reader { return a.turns.Disk }

// Detach comes before a lane's turn beside the hub's. The lane then reads the clock for itself, and goes by a shallow copy of t, which this gives.
func (t *Turns) Detach(a *Agenda) *Turns {
	t.Detachments++
	a.detachMarks()
	a.sums.Detach()
	a.Rest(false)
	for _, m := range a.mailboxes {
		m.handOver()
	}
	if a.twin == nil {
		a.twin = new(Turns)
	}
	*a.twin = *t
	a.turns, a.reading, a.twin.reading = a.twin, &a.own, &a.own
	a.Arrive()
	return a.twin
}

// Attach comes first at its return.
func (t *Turns) Attach(a *Agenda) {
	a.turns, a.reading = t, t.reading
	a.sums.Attach()
	a.attachMarks()
}

// Park waits for the detached lanes. The hub may then use any lane, and change all that they read, until its turn ends.
func (t *Turns) Park() {
	if t.hub != t {
		panic("only the hub parks lanes")
	}
	t.Parks++
	for _, a := range t.agendas {
		if a.detached {
			t.Threads.Wait(a.Lane)
		}
	}
}

// Drain runs what has been left for the hub, and reports whether there was any.
func (t *Turns) Drain() bool {
	some := len(t.errands) > 0
	for i := 0; i < len(t.errands); i++ {
		t.errands[i]()
	}
	clear(t.errands)
	if t.errands = t.errands[:0]; len(t.later) > 0 {
		t.Park()
	}
	return t.Agenda.Drain() || some
}

// Siblings adds one lane's part to the list of all lanes' parts of its type, in their order. No part may use another while either is detached.
func Siblings[T any](a *Agenda, part T) *[]T {
	all, _ := a.turns.siblings[reflect.TypeFor[T]()].(*[]T)
	if all == nil {
		all = new([]T)
		a.turns.siblings[reflect.TypeFor[T]()] = all
	}
	*all = append(*all, part)
	return all
}

// Share is that of the lane's quota.Sums.
func (a *Agenda) Share(name string, s *quota.Sum) { a.sums.Share(name, s) }
