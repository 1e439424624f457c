package sandbox

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// quantum is how often a running call looks whether another should have its worker.
	quantum = 500 * time.Microsecond
	// leeway is how far ahead it may get first. Each change of calls costs the processor's caches.
	leeway = 2 * time.Millisecond
)

// shift is one attempt at a job, from its first wait for a worker to its end. Its goroutine owns it.
type shift struct {
	*job
	ctx   context.Context
	queue *queue
	wake  chan struct{}
	// displaced says that another has been given its worker, so it must yield at once.
	displaced atomic.Bool

	since, until time.Duration // the present quantum
	worked       time.Duration
}

// begin waits for a worker.
func (q *queue) begin(ctx context.Context, j *job) *shift {
	s := &shift{job: j, ctx: ctx, queue: q, wake: make(chan struct{}, 1)}
	q.mu.Lock()
	q.ready = append(q.ready, s)
	s.await()
	return s
}

// await is called with the queue's lock, and releases it.
func (s *shift) await() {
	s.queue.assign()
	s.queue.unlock()
	<-s.wake
	s.resume()
}

func (s *shift) resume() {
	s.since = monotonic()
	s.until = s.since + quantum
}

// unlock sees to it that the running shifts leave the rest of the node its processors.
func (q *queue) unlock() {
	crowded := q.takesLastCore && 2*len(q.running) >= q.workers
	if q.mu.Unlock(); crowded {
		needProcessors(q.workers)
	}
}

// idle counts the workers that a shift could have.
func (q *queue) idle(now time.Duration) int {
	idle := q.workers - len(q.running)
	if q.takesLastCore && q.lightCalls.frequent(now) {
		idle -= coresForLightCalls(q.workers)
	}
	return idle
}

// assign gives the shifts whose turn it is the idle workers, and then those of shifts that are well ahead of them.
func (q *queue) assign() {
	for len(q.ready) > 0 {
		next := slices.MinFunc(q.ready, q.compareShifts)
		if q.idle(monotonic()) <= 0 {
			last := slices.MaxFunc(q.running, q.compareShifts)
			if q.ahead(last.job, next.job) <= leeway {
				return
			}
			q.displace(last)
		}
		q.ready, q.running = without(q.ready, next), append(q.running, next)
		next.wake <- struct{}{}
	}
}

func (q *queue) compareShifts(a, b *shift) int { return q.compare(a.job, b.job) }

func (q *queue) displace(s *shift) {
	q.running = without(q.running, s)
	s.displaced.Store(true)
}

func (s *shift) settle(now time.Duration) {
	s.queue.charge(s.job, now-s.since)
	s.worked, s.since = s.worked+now-s.since, now
}

func (s *shift) mustYield(now time.Duration) bool { return now > s.until || s.displaced.Load() }

// yield ends a quantum, and returns when the call has a worker for the next.
func (s *shift) yield(now time.Duration) {
	q := s.queue
	q.mu.Lock()
	if s.settle(now); q.idle(now) < 0 {
		q.displace(slices.MaxFunc(q.running, q.compareShifts))
	}
	if q.assign(); s.displaced.Swap(false) {
		q.ready = append(q.ready, s)
		s.await()
		return
	}
	// The kernel may keep a thread that gives way waiting for milliseconds, so a call leaves that to any that are well ahead of it.
	last := slices.MaxFunc(q.running, q.compareShifts)
	outranks, greedy := q.ahead(last.job, s.job) > leeway, s.dear || s.worked > 2*leeway || s.line.waiting > 0
	if q.unlock(); greedy || !outranks {
		giveWay()
	}
	// If others took the core, more may want it, and a greedy call soon asks again.
	if s.resume(); greedy {
		s.until = max(now+quantum, s.since+quantum/4)
	}
}

// end gives up the worker.
func (s *shift) end() {
	q := s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	s.settle(monotonic())
	q.running = without(q.running, s)
	q.assign()
}

func (s *shift) makeRoom(size int) bool { return size <= s.room || s.queue.enlarge(s.job) }
