// Package bulk paces a load of many groups, so that it goes as fast as a cluster can take it and leaves no queue standing.
package bulk

import (
	"context"
	"sync"
	"time"
)

const (
	// PerRegional is how many groups a whole load may have in flight for each regional. That is up to 12,000 a second; half as many left regionals 70% idle.
	PerRegional = 4096
	// Slow is twice what a bulk birth takes in an idle cluster. The rest has been spent in queues.
	Slow = 700 * time.Millisecond

	narrowest, first = 32, 512
	// A window keeps a quarter of its width, up to this. Past there the delay isn't of its own making, and it would only stand still.
	highestFloor = 256
)

// Window bounds the groups in flight. It widens by a quarter in a round trip while they are quick, and halves when all are slow.
// A group that two windows of others have overtaken is a straggler. It waits for one slow node, so it gives up its place and has no say in the width.
// One goroutine may Enter, and any may Leave.
type Window struct {
	mu                   sync.Mutex
	width, floor, widest float64
	places               []*Place // the oldest first; some are vacant
	inFlight, ended      int
	slow                 time.Duration
	room                 chan struct{}
}

// Place is held by some groups that entered a window together.
type Place struct {
	groups      int // zero once it is vacant
	overtakenAt int // of the window's ended
}

// NewWindow makes a window that grows no wider than so many groups, and takes one for slow after so long.
func NewWindow(widest int, slow time.Duration) *Window {
	floor := min(max(widest/4, narrowest), highestFloor)
	widest = max(widest, floor)
	return &Window{width: float64(min(first, widest)), floor: float64(floor), widest: float64(widest), slow: slow, room: make(chan struct{}, 1)}
}

// Enter waits until the window isn't full, and puts so many groups in it. It gives nil if ctx has ended.
func (w *Window) Enter(ctx context.Context, groups int) *Place {
	for ctx.Err() == nil {
		if place := w.tryEnter(groups); place != nil {
			return place
		}
		select {
		case <-w.room:
		case <-ctx.Done():
		}
	}
	return nil
}

func (w *Window) tryEnter(groups int) *Place {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inFlight >= int(w.width) {
		return nil
	}
	w.inFlight += groups
	place := &Place{groups, w.ended + 2*max(w.inFlight, int(w.width))}
	w.places = append(w.places, place)
	return place
}

// Leave takes out groups that have ended, after so long.
func (w *Window) Leave(place *Place, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	step := 0.25
	if took > w.slow {
		step = -0.5
	}
	w.ended, w.width = w.ended+place.groups, min(max(w.width+step*float64(place.groups), w.floor), w.widest)
	w.vacate(place)
	for len(w.places) > 0 && (w.places[0].groups == 0 || w.places[0].overtakenAt <= w.ended) {
		w.vacate(w.places[0])
		w.places = w.places[1:]
	}
	select {
	case w.room <- struct{}{}:
	default:
	}
}

func (w *Window) vacate(place *Place) { w.inFlight, place.groups = w.inFlight-place.groups, 0 }
