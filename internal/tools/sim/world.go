// Package sim runs real nodes in a made-up world that fails on purpose, and judges what their clients saw.
//
// Everything happens on one goroutine and all chance comes from one seed, so a seed replays exactly.
// A world is machines (machine.go) with disks (disk.go) and function runners (runner.go), joined by a network (network.go).
// Each run of a node draws its number of lanes (lanes.go).
// A seed draws a plan (plan.go) for clients (client.go) and faults (faults.go), and its features (features.go), and Run plays it (run.go).
package sim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/history"
)

// Epoch is the true wall time at which every world begins.
var Epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World is a cluster and all around it.
type World struct {
	watchesLanes bool // see boundary.go

	Plan
	Rand         *rand.Rand
	StrainsAFeed bool // in PlayStrain
	Unmarked     bool // no client marks an ID as fresh
	Now          time.Duration
	WokeAt       time.Duration // when the whole world last skipped ahead
	skipped      time.Duration // in all
	agenda       agenda
	Steps        uint64
	Machines     []*Machine
	ByName       map[string]*Machine
	Seeds        []member.Profile
	Net          network
	Records      []history.Record
	openWrites   int // above zero while a client awaits the answer to a write, or is about to repeat one
	Groups       []*TrackedGroup
	Clients      []*Client
	untraceable  int // the records of writes up to this tag may have been forgotten before a snapshot first took their effects to a second disk
	plazas       map[call.Group]*Plaza
	holders      map[int]uint64 // for each write's tag, a bit for each machine that has had it on disk
	puts         map[int]string // for each put's tag, its value, if there is a feed
	states       map[positionOf]summary
	badDisks     uint64    // a bit for each machine that has lost one
	feeds        *Follower // of a seed that has them
	Post         postOffice
	Service      outside
	SignedAt     time.Time // the date of the last request to it
	Nemesis      Nemesis
	Stats        Stats
	Serial       int // the last unique number

	clocksWereWrong bool // so the time must find its way back

	trace  io.Writer
	digest uint32 // of every frame and its time
}

// failure ends a run, by way of a panic.
type failure string

func NewWorld(p Plan, rng *rand.Rand, trace io.Writer) *World {
	w := &World{Plan: p, Rand: rng, trace: trace, ByName: map[string]*Machine{}, Stats: Stats{}, holders: map[int]uint64{}, puts: map[int]string{}, states: map[positionOf]summary{}}
	w.Nemesis.World = w
	for _, profile := range p.City.Nodes {
		if m := w.AddMachine(profile); m.Kind == member.Regional && len(w.Seeds) < city.MinRegionals {
			w.Seeds = append(w.Seeds, member.Profile{Name: m.Name, Address: m.Address})
		}
	}
	return w
}

func (w *World) AddMachine(profile member.Profile) *Machine {
	profile.Versions, _ = w.Releases()
	profile.Address = profile.Name
	m := &Machine{World: w, Profile: profile, index: len(w.Machines), Disk: NewDisk(), Rate: 1}
	w.Machines, w.ByName[m.Name] = append(w.Machines, m), m
	return m
}

func (w *World) Failf(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

func (w *World) Tracef(who, format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%11.6f %-8s %s\n", w.Now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (w *World) absorb(data []byte) {
	w.digest = crc32.Update(w.digest^uint32(w.Now), castagnoli, data)
}

func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// UpTo draws a duration evenly.
func (w *World) UpTo(most time.Duration) time.Duration {
	return time.Duration(w.Rand.Int64N(int64(most) + 1))
}

// Between draws a duration whose order of magnitude is even, since races hide at every scale.
func Between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), rng.Float64()))
}

func Pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (w *World) After(delay time.Duration, do func()) {
	w.agenda.made++
	heap.Push(&w.agenda, &event{w.Now + delay, w.agenda.made, do})
}

// Pass lets time go by.
func (w *World) Pass(d time.Duration) { w.Within(d, func() bool { return false }) }

// Within runs the world until a condition holds, and reports whether it came to that in time.
func (w *World) Within(limit time.Duration, holds func() bool) bool {
	deadline := w.Now + limit
	for !holds() {
		if len(w.agenda.events) == 0 || w.agenda.events[0].at > deadline {
			w.Now = max(w.Now, deadline)
			return false
		}
		next := heap.Pop(&w.agenda).(*event)
		w.Now = max(w.Now, next.at)
		if w.Steps++; w.Steps > w.MaxSteps {
			w.Failf("the nodes are in a frenzy: %d events in %v", w.Steps, w.Now)
		}
		next.do()
	}
	return true
}

// Await demands that complaint come to say nothing. It asks now and then, as asking may be dear.
func (w *World) Await(limit time.Duration, complaint func() string) {
	for deadline := w.Now + limit; ; w.Pass(50 * time.Millisecond) {
		wrong := complaint()
		if wrong == "" {
			return
		}
		if w.Now >= deadline {
			w.Failf("stuck: after %v, %s", limit, wrong)
		}
	}
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// agenda is a heap of what is to come.
type agenda struct {
	events []*event
	made   uint64
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(*event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.events[i], a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}
