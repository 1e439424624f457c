package replay

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/bulk"
)

// Untimed calls run in a closed loop, with this many in flight.
const (
	windowPerEdge = 32
	widestWindow  = 4096
	// Without a bound for each cell, the whole window gathers at the slowest.
	windowPerCell = 384
)

// pacer runs untimed calls as fast as the cluster takes them.
type pacer struct {
	window  *bulk.Window
	cells   map[int]chan struct{}
	perCell int
	calls   sync.WaitGroup
}

// crowding is this part's players over the mean, and 1 at least. All parts wait for the most crowded.
func (r *run) crowding() float64 {
	if r.game == nil {
		return 1
	}
	return max(float64(len(r.game.numbers)*r.Part.Of)/float64(r.game.world.Players), 1)
}

func (r *run) newPacer() *pacer {
	window := min(int(r.crowding()*float64(windowPerEdge*len(r.net.edges)/r.Part.Of)), widestWindow)
	p := &pacer{window: bulk.NewWindow(window, math.MaxInt64), cells: map[int]chan struct{}{}, perCell: windowPerCell}
	if !r.ByMachine {
		p.perCell = max(windowPerCell/r.Part.Of, windowPerEdge)
	}
	return p
}

// start waits for room for a call at a cell. It is false if ctx ends first.
func (p *pacer) start(ctx context.Context, at int, call func()) bool {
	if p.cells[at] == nil {
		p.cells[at] = make(chan struct{}, p.perCell)
	}
	cell := p.cells[at]
	select {
	case cell <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	return p.startIn(ctx, p.window, func() { call(); <-cell })
}

// startIn is start with no bound for a cell. A bulk load has a window of its own.
func (p *pacer) startIn(ctx context.Context, window *bulk.Window, call func()) bool {
	place := window.Enter(ctx, 1)
	if place == nil {
		return false
	}
	p.calls.Go(func() {
		began := time.Now()
		call()
		window.Leave(place, time.Since(began))
	})
	return true
}

// newBulkWindow gives this part its players' share of what the regionals can take, so that all parts end together.
// A crowded one gets up to twice that, since a birth at a busy edge takes longer. It is also the last to yield to slow regionals, as it has most to do.
// None yields at bulk.Slow, which a birth on many busy machines takes even while the regionals are idle.
func (r *run) newBulkWindow() *bulk.Window {
	widest := bulk.PerRegional * (len(r.net.nodes) - len(r.net.edges))
	if r.game != nil {
		widest = int(min(r.crowding(), 2) * float64(widest*len(r.game.numbers)/r.game.world.Players))
	}
	return bulk.NewWindow(widest, time.Duration((1+min(r.crowding(), 3))*float64(bulk.Slow)))
}

func (p *pacer) wait() { p.calls.Wait() }

// meter shows how far a batch of calls has come.
type meter struct {
	show        func(string)
	what        string
	began       time.Time
	done, shown atomic.Int64
	all         *atomic.Int64 // of the run
}

func (r *run) newMeter(what string) *meter {
	r.Progress(what)
	return &meter{show: r.Progress, what: what, began: time.Now(), all: &r.untimed}
}

func (m *meter) tick() {
	m.all.Add(1)
	done, seconds := m.done.Add(1), time.Since(m.began).Seconds()
	if shown := m.shown.Load(); int64(seconds) > shown && m.shown.CompareAndSwap(shown, int64(seconds)) {
		m.show(fmt.Sprintf("%s: %d done, %.0f a second", m.what, done, float64(done)/seconds))
	}
}

// refusal gives any error of the client a code.
func refusal(err error) *call.Error {
	if err == nil {
		return nil
	}
	if refused, ok := errors.AsType[*client.Error](err); ok {
		return refused
	}
	return &call.Error{Code: client.Unavailable, Detail: err.Error(), MaybeApplied: true}
}
