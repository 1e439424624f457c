// Package bulk paces a load of many groups, so that it goes as fast as a cluster can take it and leaves no queue standing.
package bulk

import (
	"context"
	"sync"
	"time"
)

const (
	// PerRegional is how many groups a whole load may have in flight for each regional. That is about 6,000 a second.
	PerRegional = 2048
	// Slow is twice what a bulk birth takes in an idle cluster. The rest has been spent in queues.
	Slow = 700 * time.Millisecond

	narrowest, first = 32, 512
)

// Window bounds the groups in flight. It widens by a quarter in a round trip while they are quick, and halves when all are slow.
// One goroutine may Enter, and any may Leave.
type Window struct {
	mu            sync.Mutex
	width, widest float64
	inFlight      int
	slow          time.Duration
	room          chan struct{}
}

// NewWindow makes a window that grows no wider than so many groups, and takes one for slow after so long.
func NewWindow(widest int, slow time.Duration) *Window {
	widest = max(widest, narrowest)
	return &Window{width: float64(min(first, widest)), widest: float64(widest), slow: slow, room: make(chan struct{}, 1)}
}

// Enter waits until the window isn't full, and puts so many groups in it.
func (w *Window) Enter(ctx context.Context, groups int) error {
	for !w.tryEnter(groups) {
		select {
		case <-w.room:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return context.Cause(ctx)
}

func (w *Window) tryEnter(groups int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inFlight >= int(w.width) {
		return false
	}
	w.inFlight += groups
	return true
}

// Leave takes out groups that have ended, after so long.
func (w *Window) Leave(groups int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	step := 0.25
	if took > w.slow {
		step = -0.5
	}
	w.inFlight, w.width = w.inFlight-groups, min(max(w.width+step*float64(groups), narrowest), w.widest)
	select {
	case w.room <- struct{}{}:
	default:
	}
}
