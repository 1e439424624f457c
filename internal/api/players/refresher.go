package players

import (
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
	next *run // not yet begun

	running sync.Mutex
	began   time.Time
}

type run struct {
	done chan struct{}
	err  error
}

var errUnfinished = errors.New("there was no answer in time")

// Refresh waits, until the deadline at most, for a run that begins after now, and gives its error. The run goes on in any case.
func (r *Refresher) Refresh(deadline time.Time) error {
	r.mu.Lock()
	if r.next == nil {
		r.next = &run{done: make(chan struct{})}
		go r.perform(r.next)
	}
	joined := r.next
	r.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-time.After(time.Until(deadline)):
		return errUnfinished
	}
}

func (r *Refresher) perform(next *run) {
	r.running.Lock()
	defer r.running.Unlock()
	time.Sleep(r.Spacing - time.Since(r.began))
	r.mu.Lock()
	r.next = nil
	r.mu.Unlock()
	r.began = time.Now()
	next.err = r.Update()
	close(next.done)
}
