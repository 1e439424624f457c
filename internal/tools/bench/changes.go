package bench

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/samples"
)

// repeats is how often a case that does one thing at a time does it.
const repeats = 15

// time adds the duration of f.
func (t *timings) time(f func() error) error {
	began := time.Now()
	err := f()
	*t = append(*t, time.Since(began))
	return err
}

// alone runs steps one after another on some counters, with a caller at each entry.
func (r *rig) alone(ctx context.Context, s shape, steps int, step func(c *counters, callers []caller, i int) error) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	c, err := r.counters(ctx, s)
	if err != nil {
		return err
	}
	callers, err := r.connect(ctx, overSocket, len(r.entries))
	for i := 0; i < steps && err == nil; i++ {
		err = step(c, callers, i)
	}
	if err != nil {
		return err
	}
	return c.verify(ctx, r)
}

func create(ctx context.Context, r *rig) ([]Figure, error) {
	began := time.Now()
	many, err := r.counters(ctx, shape{call.Strict, r.Groups, 1, 0})
	if err != nil {
		return nil, err
	}
	rate := float64(r.Groups) / time.Since(began).Seconds()
	var births timings
	fresh := newCounters("fresh-", shape{call.Strict, repeats, 1, 0})
	err = r.alone(ctx, many.shape, repeats, func(_ *counters, callers []caller, i int) error {
		return births.time(func() error { return fresh.call(callers[0], i, true) })
	})
	return []Figure{{rate, "groups/s"}, {births.ms(50), "ms for one alone"}}, errors.Join(err, fresh.verify(ctx, r))
}

func move(bytes int) func(context.Context, *rig) ([]Figure, error) {
	return func(ctx context.Context, r *rig) ([]Figure, error) {
		var moves, firsts timings
		err := r.alone(ctx, shape{call.Strict, repeats, 1, bytes}, repeats, func(c *counters, callers []caller, i int) error {
			info, err := r.admin.Inspect(ctx, function, c.groupNames[i].Name)
			to := 0 // an edge without a voter, if there is one
			for to < len(r.entries)-1 && slices.Contains(info.Replicas, r.entries[to].Name) {
				to++
			}
			return errors.Join(err,
				moves.time(func() error { return r.admin.Move(ctx, function, c.groupNames[i].Name, r.entries[to].Name) }),
				firsts.time(func() error { return c.call(callers[to], i, true) }))
		})
		return []Figure{{moves.ms(50), "ms p50"}, {moves.ms(99), "ms worst"}, {firsts.ms(50), "ms next call p50"}, {firsts.ms(99), "ms next call worst"}}, err
	}
}

// deploy gives each version a custom section of its own, so that the nodes must fetch and compile it.
func deploy(ctx context.Context, r *rig) ([]Figure, error) {
	var deploys, firsts timings
	err := r.alone(ctx, shape{call.Strict, 1, 1, 0}, 3, func(c *counters, callers []caller, i int) error {
		module := slices.Concat(samples.Module(), []byte{0, 3, 1, 'v', byte(i)})
		return errors.Join(
			deploys.time(func() error {
				_, err := r.admin.Deploy(ctx, function, module, function)
				return err
			}),
			firsts.time(func() error { return c.call(callers[0], 0, true) }))
	})
	return []Figure{{deploys.ms(50), "ms p50"}, {firsts.ms(99), "ms next call worst"}}, err
}

// command times `tagalong call`, from the start of its process to the end.
func command(ctx context.Context, r *rig) ([]Figure, error) {
	var calls timings
	run := func(req *call.Request) ([]byte, error) {
		out, err := exec.CommandContext(ctx, r.Executable, "call", "--dir", r.dir, req.Group.String(), req.Method, string(req.Argument)).Output()
		return bytes.TrimSpace(out), err
	}
	err := r.alone(ctx, shape{call.Strict, 1, 1, 0}, repeats, func(c *counters, _ []caller, _ int) error {
		return calls.time(func() error { return c.call(run, 0, true) })
	})
	return []Figure{{calls.ms(50), "ms p50"}}, err
}
