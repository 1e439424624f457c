package replay

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// Untimed calls run in a closed loop, with this many in flight.
const (
	windowPerEdge = 32
	widestWindow  = 4096
	// Without a bound for each cell, the whole window gathers at the slowest. All generators share it.
	windowPerCell = 384
)

func (r *run) window() int { return min(windowPerEdge*len(r.net.edges), widestWindow) }

// seed makes the calls of one stage of the setup. The first that fails for good ends the run.
func (r *run) seed(stage iter.Seq[*step]) error {
	ctx, fail := context.WithCancelCause(r.ctx)
	defer fail(nil)
	window := make(chan struct{}, r.window())
	cells := map[int32]chan struct{}{}
	var calls sync.WaitGroup
	progress := r.newMeter("seeding")
	for s := range stage {
		at := s.phone.cell.Load()
		if cells[at] == nil {
			cells[at] = make(chan struct{}, max(windowPerCell/max(r.Part.Of, 1), windowPerEdge))
		}
		cell := cells[at]
		for _, limit := range []chan struct{}{cell, window} {
			select {
			case limit <- struct{}{}:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		calls.Go(func() {
			defer func() { <-window; <-cell; progress.tick() }()
			if err := r.seedOne(ctx, s); err != nil {
				fail(fmt.Errorf("seed %s with %s: %w", s.group, s.method, err))
			}
		})
	}
	calls.Wait()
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
	req.Timeout = call.MaxTimeout
	_, err := s.phone.Call(ctx, req)
	if err == nil {
		r.ledger.seeded(s)
	}
	return err
}

// meter shows how far a batch of calls has come.
type meter struct {
	show        func(string)
	what        string
	began       time.Time
	done, shown atomic.Int64
}

func (r *run) newMeter(what string) *meter {
	r.Progress(what)
	return &meter{show: r.Progress, what: what, began: time.Now()}
}

func (m *meter) tick() {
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
