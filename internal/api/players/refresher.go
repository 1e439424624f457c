package players

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A Refresher shares runs of a slow update among all who want one, and spaces them out.
//
// Unlike a single flight, it joins no caller to a run that has begun, which may have missed what the caller needs.
type Refresher struct {
	Update  func() error
	Spacing time.Duration // the least from the start of one run to the next

	mu   sync.Mutex
	next *run      // not yet begun
	held time.Time // none begins before this

	running sync.Mutex
	began   time.Time
}

type run struct {
	done chan struct{}
	err  error
}

var errUnfinished = errors.New("there was no answer in time")

// Refresh waits, until the deadline or the context's end at most, for a run that begins after now, and gives its error. The run goes on in any case.
func (r *Refresher) Refresh(ctx context.Context, deadline time.Time) error {
	r.mu.Lock()
	held := r.held
	if r.next == nil {
		r.next = &run{done: make(chan struct{})}
		go r.perform(r.next)
	}
	joined := r.next
	r.mu.Unlock()
	if held.After(deadline) {
		return errUnfinished
	}
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return errUnfinished
	case <-time.After(time.Until(deadline)):
		return errUnfinished
	}
}

// Hold puts off the next run. Only Update may call it.
func (r *Refresher) Hold(wait time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = time.Now().Add(wait)
}

func (r *Refresher) perform(next *run) {
	r.running.Lock()
	defer r.running.Unlock()
	time.Sleep(max(r.Spacing-time.Since(r.began), time.Until(r.held)))
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	r.began = time.Now()
	next.err = r.Update()
	close(next.done)
}
