package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tagalong/client"
)

const (
	ordinaryRate = 500 // calls a second at an edge
	inTime       = 18 * time.Millisecond
)

// studioSuite times ordinary functions at one edge.
func studioSuite(name string, l language, memoryMiB int) suite {
	on := (&studio{language: l}).on
	return suite{name: name, edges: 1, memoryMiB: memoryMiB, cases: []benchCase{
		{"one", on((*studio).one)}, {"beside-large", on((*studio).besideLarge)}, {"beside-long", on((*studio).besideLong)},
		{"beside-medium", on((*studio).besideMedium)}, {"long", on((*studio).long)}, {"deploy", on((*studio).redeploy)},
		{"many", on((*studio).many)}, {"restart", on((*studio).restart)}, {"empty-cache", on((*studio).emptyCache)},
	}}
}

func (s *studio) on(run func(*studio, context.Context) ([]Figure, error)) func(context.Context, *rig) ([]Figure, error) {
	return func(ctx context.Context, r *rig) ([]Figure, error) {
		s.rig = r
		return run(s, ctx)
	}
}

func (s *studio) manyFunctions() int { return max(2, s.Groups/500) }

func (s *studio) one(ctx context.Context) ([]Figure, error) { return s.beside(ctx, 1, nil) }

func (s *studio) many(ctx context.Context) ([]Figure, error) {
	return s.beside(ctx, s.manyFunctions(), nil)
}

func (s *studio) besideLarge(ctx context.Context) ([]Figure, error) {
	lists, _, err := s.players(ctx, 1, 1, 2000)
	if err != nil {
		return nil, err
	}
	return s.beside(ctx, 1, &stream{load{rate: 1}, 4, lists})
}

// besideLong keeps every worker busy.
func (s *studio) besideLong(ctx context.Context) ([]Figure, error) {
	return s.beside(ctx, 1, &stream{load{}, 16, []deed{s.spin("long", "spin", 30)}})
}

// besideMedium asks for more calls than one core can run, each just short enough for a turn.
func (s *studio) besideMedium(ctx context.Context) ([]Figure, error) {
	return s.beside(ctx, 1, &stream{load{rate: 5000}, 256, []deed{s.spin("medium", "churn", 0.2)}})
}

func (s *studio) long(ctx context.Context) ([]Figure, error) {
	if err := s.deploy(ctx, 1); err != nil {
		return nil, err
	}
	return s.flatOut(ctx, 16, s.spin("long", "spin", 10))
}

// peak is the ordinary load, as fast as it is answered.
func (s *studio) peak(ctx context.Context) ([]Figure, error) {
	lists, writes, err := s.players(ctx, s.Groups/minGroups, 1, 20)
	if err != nil {
		return nil, err
	}
	return s.flatOut(ctx, s.Callers, slices.Concat(lists, writes)...)
}

// hot has every caller list one inventory.
func (s *studio) hot(ctx context.Context) ([]Figure, error) {
	lists, _, err := s.players(ctx, 1, 1, 100)
	if err != nil {
		return nil, err
	}
	return s.flatOut(ctx, s.Callers, lists...)
}

func (s *studio) flatOut(ctx context.Context, callers int, deeds ...deed) ([]Figure, error) {
	before, errBefore := s.usage(ctx)
	began := time.Now()
	o, err := s.play(ctx, stream{load{}, callers, deeds}, s.Duration)
	took := time.Since(began).Seconds()
	after, errAfter := s.usage(ctx)
	return []Figure{{float64(len(o.took)) / took, "calls/s"}, {(after.cpu - before.cpu).Seconds() / took, "cores"}, {float64(o.failed), "failed"}},
		errors.Join(errBefore, err, errAfter)
}

// ordinary is an edge's usual load: half lists of 20 items, and half writes of one.
func (s *studio) ordinary(ctx context.Context, functions int) (stream, error) {
	lists, writes, err := s.players(ctx, max(functions, s.manyFunctions()), functions, 20)
	return stream{load{rate: ordinaryRate}, s.Callers, slices.Concat(lists, writes)}, err
}

// beside times the ordinary load, while a neighbour makes its own calls if there is one.
func (s *studio) beside(ctx context.Context, functions int, neighbour *stream) (figures []Figure, _ error) {
	quiet, err := s.ordinary(ctx, functions)
	before, errBefore := s.usage(ctx)
	if err = errors.Join(err, errBefore); err != nil {
		return nil, err
	}
	var other played
	var errOther error
	var both sync.WaitGroup
	began := time.Now()
	if neighbour != nil {
		both.Go(func() { other, errOther = s.play(ctx, *neighbour, s.Duration) })
	}
	o, err := s.play(ctx, quiet, s.Duration)
	both.Wait()
	after, errAfter := s.usage(ctx)
	figures = []Figure{{o.percentInTime(), "% in time"}, {o.took.ms(50), "ms p50"}, {o.took.ms(99), "ms p99"}, {float64(o.failed), "failed"}}
	if neighbour == nil {
		figures = append(figures, Figure{float64((after.cpu - before.cpu).Microseconds()) / float64(max(1, len(o.took))), "µs of CPU a call"})
	} else {
		figures = append(figures, Figure{float64(len(other.took)) / time.Since(began).Seconds(), "calls/s of the neighbour"}, Figure{other.took.ms(50), "ms its p50"})
	}
	return append(figures, Figure{after.entryBytes / (1 << 20), "MiB at the edge"}), errors.Join(err, errOther, errAfter)
}

// redeploy replaces the function under the ordinary load, three times.
func (s *studio) redeploy(ctx context.Context) ([]Figure, error) {
	quiet, err := s.ordinary(ctx, 1)
	var deploys timings
	worst := 100.0
	for version := 0; version < 3 && err == nil; version++ {
		var module []byte
		if module, err = s.build(ctx, 1_000_000+version); err != nil {
			break
		}
		during, end := context.WithCancel(ctx)
		deployed := make(chan error, 1)
		go func() {
			deployed <- deploys.time(func() error {
				_, err := s.admin.Deploy(ctx, inventoryName(0), module, "inventory")
				return err
			})
			time.AfterFunc(min(s.Duration, time.Second), end)
		}()
		o, errPlay := s.playUntil(ctx, during, quiet, time.Minute)
		err, worst = errors.Join(errPlay, <-deployed), min(worst, o.worstSecond())
	}
	return []Figure{{worst, "% in time in the worst second"}, {deploys.ms(50), "ms a deploy"}}, err
}

func (s *studio) restart(ctx context.Context) ([]Figure, error) { return s.start(ctx, false) }

func (s *studio) emptyCache(ctx context.Context) ([]Figure, error) { return s.start(ctx, true) }

// start restarts the edge, and then calls each function there once, last deployed first.
func (s *studio) start(ctx context.Context, emptyCache bool) ([]Figure, error) {
	lists, _, err := s.players(ctx, s.manyFunctions(), s.manyFunctions(), 20)
	cluster, edge := s.supervisor.Cluster(), s.entries[0]
	if err = errors.Join(err, cluster.Kill(ctx, edge.Name)); err == nil && emptyCache {
		cache := filepath.Join(s.dir, "_local", "compiled")
		_, err = os.Stat(cache)
		err = errors.Join(err, os.RemoveAll(cache))
	}
	if err != nil {
		return nil, err
	}
	admin := client.NewAdmin(edge.URL, client.Config{Token: s.token})
	defer admin.Close()
	began := time.Now()
	_ = cluster.Start(ctx, edge.Name) // it may give up waiting before this does
	for admin.Ready(ctx) != nil && ctx.Err() == nil && time.Since(began) < 10*time.Minute {
		time.Sleep(5 * time.Millisecond)
	}
	ready := time.Since(began)
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	callers, err := s.connect(ctx, overSocket, 1)
	var firsts timings
	for i := len(lists) - 1; i >= 0 && err == nil; i-- {
		err = firsts.time(func() error { return eventually(ctx, func() error { return lists[i](callers[0]) }) })
	}
	return []Figure{
		{ready.Seconds(), "s to be ready"}, {firsts.ms(50), "ms first call p50"}, {firsts.ms(99), "ms worst"}, {time.Since(began).Seconds(), "s until all had answered"},
	}, errors.Join(err, s.confineNodes())
}

// A stream is calls that are drawn at random from some deeds.
type stream struct {
	load
	callers int
	deeds   []deed
}

// played is what a stream's callers saw.
type played struct {
	took    timings // of the calls that were answered
	failed  int
	seconds []tallyOfSecond
}

type tallyOfSecond struct{ calls, inTime float64 }

func (p played) percentInTime() float64 {
	var all tallyOfSecond
	for _, second := range p.seconds {
		all = tallyOfSecond{all.calls + second.calls, all.inTime + second.inTime}
	}
	return 100 * all.inTime / max(1, all.calls)
}

func (p played) worstSecond() float64 {
	worst := 100.0
	for _, second := range p.seconds {
		if second.calls > 0 {
			worst = min(worst, 100*second.inTime/second.calls)
		}
	}
	return worst
}

func (s *studio) play(ctx context.Context, st stream, duration time.Duration) (played, error) {
	return s.playUntil(ctx, ctx, st, duration)
}

// playUntil makes no more calls once during has ended. It times each from when it was due.
func (s *studio) playUntil(ctx, during context.Context, st stream, duration time.Duration) (p played, wrong error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	callers, err := s.connect(ctx, overSocket, st.callers)
	if err != nil {
		return p, fmt.Errorf("connecting: %w", err)
	}
	p.seconds = make([]tallyOfSecond, duration/time.Second+1)
	began := time.Now()
	next := st.schedule(during, began, duration)
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, send := range callers {
		all.Go(func() {
			for due, more := next(); more && time.Since(began) < 2*duration+time.Second; due, more = next() {
				err := st.deeds[rand.IntN(len(st.deeds))](send)
				took := time.Since(due)
				mu.Lock()
				p.note(due.Sub(began), took, err)
				if errors.Is(err, errWrong) {
					wrong = cmp.Or(wrong, err)
				}
				mu.Unlock()
			}
		})
	}
	all.Wait()
	for due, more := next(); more; due, more = next() {
		p.note(due.Sub(began), 0, context.DeadlineExceeded) // no caller was ever free for it
	}
	return p, wrong
}

func (p *played) note(at, took time.Duration, err error) {
	second := &p.seconds[at/time.Second]
	if second.calls++; err != nil {
		p.failed++
		return
	}
	if p.took = append(p.took, took); took <= inTime {
		second.inTime++
	}
}
