// Package sim runs real nodes in a made-up world that fails on purpose, and judges what their clients saw.
//
// Everything happens on one goroutine and all chance comes from one seed, so a seed replays exactly.
// A world is machines (machine.go) with disks (disk.go) and function runners (runner.go), joined by a network (network.go).
// Each run of a node draws its number of lanes (lanes.go).
// A seed draws a plan (plan.go) for clients (client.go) and faults (faults.go), and Run plays it (run.go).
package sim

import (
	"container/heap"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/history"
)

// epoch is the true wall time at which every world begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// world is a cluster and all around it.
type world struct {
	watchesLanes bool       // see boundary.go
	onGoroutines bool       // forked lanes really run at once
	forkMu       sync.Mutex // for what they then do to the world
	diskMu       sync.Mutex // and to a disk. It is taken second

	plan
	rand        *rand.Rand
	unmarked    bool // no client marks an ID as fresh
	now         time.Duration
	wokeAt      time.Duration // when the whole world last skipped ahead
	skipped     time.Duration // in all
	agenda      agenda
	steps       uint64
	machines    []*machine
	byName      map[string]*machine
	seeds       []member.Profile
	net         network
	records     []history.Record
	openWrites  int // above zero while a client awaits the answer to a write, or is about to repeat one
	groups      []*group
	clients     []*client
	untraceable int            // the records of writes up to this tag may have been forgotten before a snapshot first took their effects to a second disk
	holders     map[int]uint64 // for each write's tag, a bit for each machine that has had it on disk
	puts        map[int]string // for each put's tag, its value, if there is a feed
	states      map[positionOf]summary
	badDisks    uint64 // a bit for each machine that has lost one
	post        postOffice
	service     outside
	nemesis     nemesis
	stats       Stats
	serial      int // the last unique number

	clocksWereWrong bool // so the time must find its way back

	trace  io.Writer
	digest uint32 // of every frame and its time
}

// failure ends a run, by way of a panic.
type failure string

func newWorld(p plan, rng *rand.Rand, trace io.Writer) *world {
	w := &world{plan: p, rand: rng, trace: trace, byName: map[string]*machine{}, stats: Stats{}, holders: map[int]uint64{}, puts: map[int]string{}, states: map[positionOf]summary{}}
	for _, profile := range p.city.Nodes {
		if m := w.addMachine(profile); m.Kind == member.Regional && len(w.seeds) < city.MinRegionals {
			w.seeds = append(w.seeds, member.Profile{Name: m.Name, Address: m.Address})
		}
	}
	return w
}

func (w *world) addMachine(profile member.Profile) *machine {
	profile.Versions, _ = w.releases()
	profile.Address = profile.Name
	m := &machine{world: w, Profile: profile, index: len(w.machines), disk: newDisk(), rate: 1}
	w.machines, w.byName[m.Name] = append(w.machines, m), m
	return m
}

func (w *world) failf(format string, args ...any) { panic(failure(fmt.Sprintf(format, args...))) }

func (w *world) tracef(who, format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%11.6f %-8s %s\n", w.now.Seconds(), who, fmt.Sprintf(format, args...))
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (w *world) absorb(data []byte) {
	w.digest = crc32.Update(w.digest^uint32(w.now), castagnoli, data)
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

// upTo draws a duration evenly.
func (w *world) upTo(most time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(most) + 1))
}

// between draws a duration whose order of magnitude is even, since races hide at every scale.
func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), rng.Float64()))
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (w *world) after(delay time.Duration, do func()) {
	w.agenda.made++
	heap.Push(&w.agenda, &event{w.now + delay, w.agenda.made, do})
}

// pass lets time go by.
func (w *world) pass(d time.Duration) { w.within(d, func() bool { return false }) }

// within runs the world until a condition holds, and reports whether it came to that in time.
func (w *world) within(limit time.Duration, holds func() bool) bool {
	deadline := w.now + limit
	for !holds() {
		if len(w.agenda.events) == 0 || w.agenda.events[0].at > deadline {
			w.now = max(w.now, deadline)
			return false
		}
		next := heap.Pop(&w.agenda).(*event)
		w.now = max(w.now, next.at)
		if w.steps++; w.steps > w.maxSteps {
			w.failf("the nodes are in a frenzy: %d events in %v", w.steps, w.now)
		}
		next.do()
	}
	return true
}

// await demands that complaint come to say nothing. It asks now and then, as asking may be dear.
func (w *world) await(limit time.Duration, complaint func() string) {
	for deadline := w.now + limit; ; w.pass(50 * time.Millisecond) {
		wrong := complaint()
		if wrong == "" {
			return
		}
		if w.now >= deadline {
			w.failf("stuck: after %v, %s", limit, wrong)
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
