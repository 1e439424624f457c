package replay

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/bulk"
	"tagalong/internal/tools/history"
)

// Untimed calls run in a closed loop, with this many in flight.
const (
	windowPerEdge = 32
	widestWindow  = 4096
	// Without a bound for each cell, the whole window gathers at the slowest.
	windowPerCell = 384
	seedTries     = 4
	seedTimeout   = 30 * time.Second // with a busy node, before those tries
)

// pacer runs untimed calls as fast as the cluster takes them.
type pacer struct {
	window  chan struct{}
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
	p := &pacer{window: make(chan struct{}, max(window, windowPerEdge)), cells: map[int]chan struct{}{}, perCell: windowPerCell}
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
	for _, limit := range []chan struct{}{cell, p.window} {
		select {
		case limit <- struct{}{}:
		case <-ctx.Done():
			return false
		}
	}
	p.calls.Go(func() {
		defer func() { <-p.window; <-cell }()
		call()
	})
	return true
}

// startIn is start for a call of a bulk load, which has a window of its own.
func (p *pacer) startIn(ctx context.Context, window *bulk.Window, call func()) bool {
	if window.Enter(ctx, 1) != nil {
		return false
	}
	p.calls.Go(func() {
		began := time.Now()
		call()
		window.Leave(1, time.Since(began))
	})
	return true
}

// newBulkWindow gives this part its players' share of what the regionals can take, so that all parts end together.
// A crowded one gets up to twice that, since a birth at a busy edge takes longer. It is also the last to yield to slow regionals, as it has most to do.
func (r *run) newBulkWindow() *bulk.Window {
	widest := bulk.PerRegional * (len(r.net.nodes) - len(r.net.edges))
	if r.game != nil {
		widest = int(min(r.crowding(), 2) * float64(widest*len(r.game.numbers)/r.game.world.Players))
	}
	return bulk.NewWindow(widest, time.Duration(min(r.crowding(), 3)*float64(bulk.Slow)))
}

func (p *pacer) wait() { p.calls.Wait() }

// seed makes the calls of one stage of the setup. The first that fails for good ends the run.
func (r *run) seed(stage iter.Seq[*step]) error {
	ctx, fail := context.WithCancelCause(r.ctx)
	defer fail(nil)
	calls, births, progress := r.newPacer(), r.newBulkWindow(), r.newMeter("seeding")
	for s := range stage {
		seed := func() {
			if err := r.seedOne(ctx, s); err != nil {
				fail(fmt.Errorf("seed %s with %s: %w", s.group, s.method, err))
			}
			progress.tick()
		}
		if s.bulk && !calls.startIn(ctx, births, seed) || !s.bulk && !calls.start(ctx, int(s.phone.cell.Load()), seed) {
			break
		}
	}
	calls.wait()
	return context.Cause(ctx)
}

func (r *run) seedOne(ctx context.Context, s *step) error {
	if s.level != 0 {
		if err := r.admins[s.phone.cell.Load()].Create(ctx, s.group.Function, s.group.Name, s.level); err != nil {
			return err
		}
		r.recorder.out.Group(history.Group{Name: s.group.String(), Level: s.level})
	}
	req := s.request()
	// A closed loop is slow by design. A hedge would double its work, and might bear the group in the wrong cell.
	req.Timeout, req.Once = call.MaxTimeout/4, true
	reply, err := s.caller().Call(ctx, req)
	for began := time.Now(); client.CodeOf(err) == client.Overloaded && r.worthRetrying(began) && ctx.Err() == nil; {
		time.Sleep(rand.N(time.Second))
		req.ID = reply.ID
		reply, err = s.caller().Call(ctx, req)
	}
	for try := 1; err != nil && try < seedTries && ctx.Err() == nil; try++ {
		// An ID may expire in a minute. The parts of a run play the game, whose seeding can be done twice.
		if req.Timeout, req.Once, req.ID = call.MaxTimeout, false, reply.ID; try > 1 && r.Part.Of > 1 {
			req.ID = ""
		} else if try > 1 {
			break
		}
		reply, err = s.caller().Call(ctx, req)
	}
	if err == nil {
		r.seededAt.Store(time.Now().UnixMilli())
		r.ledger.seeded(s)
	}
	return err
}

// worthRetrying reports whether a refused call should go on trying. Among thousands, one may be unlucky for long while the others get through.
func (r *run) worthRetrying(began time.Time) bool {
	return min(time.Since(began), time.Since(time.UnixMilli(r.seededAt.Load()))) < seedTimeout
}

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
