// Package crew runs, on a node's other cores, the work that its loop needn't do itself: sockets, with their TLS and coding, and costly guests.
//
// A hand-over costs a wake-up, which is more than a quiet node's whole turn spends on such work. So a crew is Needed only while
// the loop is busy, and otherwise has no goroutine. journal/decisions/call-cost/all-cores.md has the figures, and the designs that lost.
package crew

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
)

const (
	// Share is how many connections a task serves: about a quarter of a millisecond's work, for which a hurried task may have to wait.
	Share = 16
	// FewWrites to sockets cost even a busy loop little more than waking a worker for them.
	FewWrites = 2
	// timeout is how long a task waits for a worker before the loop takes it back, and how long the loop then helps for.
	timeout = time.Millisecond
)

// A Crew runs tasks, which must not block, in no fixed order. The zero Crew has no core to spare, and is never Needed.
type Crew struct {
	cores   atomic.Int32
	busy    atomic.Bool
	crowded atomic.Bool
	worked  atomic.Int64 // by workers
	queued  atomic.Bool  // spares a quiet loop the lock

	mu      sync.Mutex
	tasks   deque.Deque[task]
	workers int
}

type task struct {
	run   func()
	since time.Time
}

// SetCores says how many cores there are beside the loop's.
func (c *Crew) SetCores(n int) { c.cores.Store(int32(n)) }

// HasCores reports whether a task can run while the loop does.
func (c *Crew) HasCores() bool { return c.cores.Load() > 0 }

// SetBusy says whether the loop has more work than one core should do.
func (c *Crew) SetBusy(busy bool) { c.busy.Store(busy) }

// SetSpare says how many of the cores other work leaves idle, or to the crew. Without any, a hand-over only adds to the machine's queue.
func (c *Crew) SetSpare(cores float64) {
	const enough, shareOfFew = 1.25, 0.6
	c.crowded.Store(cores < min(enough, shareOfFew*float64(c.cores.Load())))
}

// Busy is as SetBusy has said.
func (c *Crew) Busy() bool { return c.busy.Load() }

// Needed reports whether the loop is busy, and has cores to share its work with.
func (c *Crew) Needed() bool { return c.Busy() && c.HasCores() && !c.crowded.Load() }

// Worked is how long workers have spent on tasks, in all.
func (c *Crew) Worked() time.Duration { return time.Duration(c.worked.Load()) }

// Count runs work on the caller's goroutine, as if that were a worker.
func (c *Crew) Count(work func()) (took time.Duration) {
	began := time.Now()
	work()
	took = time.Since(began)
	c.worked.Add(int64(took))
	return took
}

// Add queues a task.
func (c *Crew) Add(run func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tasks.PushBack(task{run, time.Now()})
	c.queued.Store(true)
	if c.tasks.Len() > c.workers { // any fewer are soon taken by those who are awake
		c.recruit()
	}
}

// Hurry queues a task ahead of all others.
func (c *Crew) Hurry(run func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	since := time.Now()
	if c.tasks.Len() > 0 {
		since = c.tasks.Front().since // or it would hide from Help those that it passes
	}
	c.tasks.PushFront(task{run, since})
	c.queued.Store(true)
	c.recruit()
}

// Spread gives add a task for each Share of the items, which it copies.
func Spread[T any](add func(func()), items []T, serve func([]T)) {
	for share := range slices.Chunk(slices.Clone(items), Share) {
		add(func() { serve(share) })
	}
}

// Help runs overdue tasks for a moment. The loop calls it after each turn, since Go has no priorities: while guests
// or the collector have the other cores, a worker may wait 10 ms to start.
func (c *Crew) Help() {
	if !c.queued.Load() {
		return
	}
	began := time.Now()
	for time.Since(began) < timeout && c.helpWith(func(next task) bool { return began.Sub(next.since) > timeout }) {
	}
}

// helpWith runs the next task if it passes a test, and reports whether it did.
func (c *Crew) helpWith(wanted func(task) bool) bool {
	c.mu.Lock()
	if c.tasks.Len() == 0 || !wanted(c.tasks.Front()) {
		c.mu.Unlock()
		return false
	}
	run := c.take()
	c.mu.Unlock()
	run()
	return true
}

func (c *Crew) recruit() {
	if c.workers < max(int(c.cores.Load()), 1) {
		c.workers++
		go c.work()
	}
}

func (c *Crew) work() {
	c.mu.Lock()
	for c.tasks.Len() > 0 {
		run := c.take()
		c.mu.Unlock()
		c.Count(run)
		c.mu.Lock()
	}
	c.workers--
	c.mu.Unlock()
}

func (c *Crew) take() func() {
	next := c.tasks.PopFront()
	c.queued.Store(c.tasks.Len() > 0)
	return next.run
}
