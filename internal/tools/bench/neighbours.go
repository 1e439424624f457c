package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// The rates that an edge is offered rise by steps, until it has missed the goal twice in a row.
const (
	firstRate, rateStep, mostSteps = 4000, 1.25, 16
	onTimeGoal                     = 0.999
)

// A cell is an edge, its own groups and their callers.
type cell struct {
	*rig
	counters *counters
	phones   []phone
}

// amongNeighbours finds the most calls that the edge keeps on time while it also follows its neighbours, which together take as many.
func amongNeighbours(ctx context.Context, r *rig) ([]Figure, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	cells, err := r.cells(ctx)
	if err != nil {
		return nil, err
	}
	figures := []Figure{{0, fmt.Sprintf("calls/s at %g%% on time", 100*onTimeGoal)}}
	for rate, step, missed := float64(firstRate), 0, 0; missed < 2 && step < mostSteps; rate, step = rate*rateStep, step+1 {
		onTime, err := offerAll(ctx, cells, rate)
		if err != nil {
			return nil, err
		}
		if missed++; onTime >= onTimeGoal {
			figures[0].Value, missed = rate, 0
		}
		figures = append(figures, Figure{100 * onTime, fmt.Sprintf("%% at %.0f", rate)})
	}
	for _, c := range cells {
		err = errors.Join(err, c.counters.verify(ctx, c.rig))
	}
	return figures, err
}

// cells gives the dedicated edge's first.
func (r *rig) cells(ctx context.Context) (cells []cell, err error) {
	for _, n := range r.supervisor.Cluster().Nodes {
		if n.Kind != member.Edge {
			continue
		}
		c := cell{rig: r.at(n), phones: make([]phone, min(r.Callers, r.Groups))}
		if c.counters, err = c.rig.counters(ctx, shape{call.Strict, r.Groups, 1, 0}); err != nil {
			return nil, err
		}
		for i := range c.phones {
			if c.phones[i], err = heedless(ctx, n, r.token); err != nil {
				return nil, err
			}
		}
		cells = append(cells, c)
	}
	return cells, nil
}

// offerAll gives the share of the first cell's calls that were on time.
func offerAll(ctx context.Context, cells []cell, rate float64) (onTime float64, _ error) {
	var all sync.WaitGroup
	errs := make([]error, len(cells))
	for i, c := range cells[1:] {
		all.Go(func() { _, _, errs[i+1] = c.offer(ctx, c.phones, c.counters, rate/float64(len(cells)-1)) })
	}
	first := cells[0]
	_, onTime, errs[0] = first.offer(ctx, first.phones, first.counters, rate)
	all.Wait()
	return min(onTime/rate, 1), errors.Join(errs...)
}
