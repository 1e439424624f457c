package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// A load is half writes and half reads. Each caller keeps to one entry, so every group is called from all.
type load struct {
	via    adapter
	skewed bool // Zipf 1.1 rather than uniform
	rate   int  // calls a second, on a fixed schedule; zero lets each caller go as fast as it is answered
}

// connect spreads callers over the entries.
func (r *rig) connect(ctx context.Context, via adapter, n int) (callers []caller, _ error) {
	for i, entry := range r.entries {
		some, err := via(ctx, entry, r.token, (n+len(r.entries)-1-i)/len(r.entries))
		if err != nil {
			return nil, err
		}
		callers = append(callers, some...)
	}
	return callers, nil
}

// each visits the numbers below n, some at a time.
func (r *rig) each(ctx context.Context, n int, visit func(send caller, i int) error) error {
	all, ctx := errgroup.WithContext(ctx)
	callers, err := r.connect(ctx, overSocket, 64)
	var next atomic.Int64
	for _, send := range callers {
		all.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < n && err == nil; i = int(next.Add(1)) - 1 {
				err = visit(send, i)
			}
			return err
		})
	}
	return errors.Join(err, all.Wait())
}

// timings are how long calls took.
type timings []time.Duration

func (t timings) ms(percentile int) float64 {
	if len(t) == 0 {
		return 0
	}
	slices.Sort(t)
	return milliseconds(t[len(t)*percentile/100])
}

func milliseconds(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// outcome is what callers saw of a load.
type outcome struct {
	writes, reads timings
	failed        int
	failure       error
}

// apply runs a load for the rig's duration. The clock runs until the last answer, so a backlog can't hide.
func (r *rig) apply(ctx context.Context, l load, c *counters) ([]Figure, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	callers, err := r.connect(ctx, l.via, r.Callers)
	if err != nil {
		return nil, err
	}
	before, err := r.usage(ctx)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	next := l.schedule(ctx, began, r.Duration)
	var all sync.WaitGroup
	outcomes := make([]outcome, len(callers))
	for i, send := range callers {
		all.Go(func() { outcomes[i] = l.play(send, c, next) })
	}
	all.Wait()
	took := time.Since(began)
	after, err := r.usage(ctx)
	var o outcome
	for _, one := range outcomes {
		o = outcome{append(o.writes, one.writes...), append(o.reads, one.reads...), o.failed + one.failed, cmp.Or(o.failure, one.failure)}
	}
	calls := float64(len(o.writes) + len(o.reads))
	if err != nil || calls == 0 {
		return nil, cmp.Or(err, o.failure, errors.New("the duration is too short for one call"))
	}
	if o.failure != nil {
		r.failure = strings.TrimSpace(o.failure.Error())
	}
	return []Figure{
		{calls / took.Seconds(), "calls/s"}, {float64((after.cpu - before.cpu).Microseconds()) / calls, "µs of CPU a call"},
		{o.writes.ms(50), "ms write p50"}, {o.writes.ms(99), "ms write p99"}, {o.reads.ms(50), "ms read p50"}, {o.reads.ms(99), "ms read p99"},
		{float64(o.failed), "failed"},
	}, c.verify(ctx, r)
}

// schedule gives a function that waits for a call to be due, and says when that was.
func (l load) schedule(ctx context.Context, began time.Time, duration time.Duration) func() (due time.Time, more bool) {
	if l.rate == 0 {
		return func() (time.Time, bool) {
			now := time.Now()
			return now, now.Sub(began) < duration && ctx.Err() == nil
		}
	}
	due := make(chan time.Time, int(duration.Seconds()*float64(l.rate)))
	go func() {
		runtime.LockOSThread()
		defer close(due)
		for i := 0; i < cap(due) && ctx.Err() == nil; i++ {
			at := began.Add(time.Duration(i) * time.Second / time.Duration(l.rate))
			sleepUntil(at)
			due <- at
		}
	}()
	return func() (time.Time, bool) {
		at, more := <-due
		return at, more
	}
}

// play is one caller's part. It times each call from when it was due.
func (l load) play(send caller, c *counters, next func() (time.Time, bool)) (o outcome) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	pick := func() int { return random.IntN(len(c.tallies)) }
	if l.skewed {
		zipf := rand.NewZipf(random, 1.1, 1, uint64(len(c.tallies)-1))
		pick = func() int { return int(zipf.Uint64()) }
	}
	for due, more := next(); more; due, more = next() {
		write := random.IntN(2) == 0
		switch err := c.call(send, pick(), write); {
		case err != nil:
			o.failed, o.failure = o.failed+1, err
		case write:
			o.writes = append(o.writes, time.Since(due))
		default:
			o.reads = append(o.reads, time.Since(due))
		}
	}
	return o
}
