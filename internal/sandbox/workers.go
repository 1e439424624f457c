package sandbox

import (
	"context"
	"slices"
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

	since, until time.Duration // the present quantum
	worked       time.Duration
}

// begin waits for a worker.
func (q *queue) begin(ctx context.Context, j *job) *shift {
	s := &shift{job: j, ctx: ctx, queue: q, wake: make(chan struct{}, 1)}
	q.mu.Lock()
	q.ready = append(q.ready, s)
	q.assign()
	crowded := q.crowded()
	if q.mu.Unlock(); crowded {
		needExtraProcessor()
	}
	s.await()
	return s
}

func (q *queue) crowded() bool { return q.takesLastCore && q.idle == 0 }

func (s *shift) await() {
	<-s.wake
	s.since = monotonic()
	s.until = s.since + quantum
}

// assign gives an idle worker to the shift whose turn it is.
func (q *queue) assign() {
	if q.idle > 0 && len(q.ready) > 0 {
		next := q.first()
		q.idle, q.ready = q.idle-1, without(q.ready, next)
		next.wake <- struct{}{}
	}
}

func (q *queue) first() *shift {
	return slices.MinFunc(q.ready, func(a, b *shift) int { return q.compare(a.job, b.job) })
}

func (s *shift) settle(now time.Duration) {
	s.queue.charge(s.job, now-s.since)
	s.worked += now - s.since
	s.since, s.until = now, now+quantum
}

// yield ends a quantum, and returns when the call has a worker for the next. It reports whether the call should go on.
func (s *shift) yield(now time.Duration) bool {
	q := s.queue
	q.mu.Lock()
	s.settle(now)
	overtaken := len(q.ready) > 0 && q.ahead(s.job, q.first().job) > leeway
	if overtaken {
		q.idle++
		q.assign()
		q.ready = append(q.ready, s)
	}
	crowded := q.crowded()
	if q.mu.Unlock(); crowded {
		needExtraProcessor()
	}
	if overtaken {
		s.await()
	} else {
		giveWay()
	}
	return s.ctx.Err() == nil
}

// end gives up the worker.
func (s *shift) end() {
	q := s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	s.settle(monotonic())
	q.idle++
	q.assign()
}

func (s *shift) makeRoom(size int) bool { return size <= s.room || s.queue.enlarge(s.job) }
