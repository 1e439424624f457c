package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/tools/local"
)

// excessSuite offers one edge shares of its peak on a fixed schedule, however many calls are unanswered.
func excessSuite() suite {
	return suite{name: "excess", edges: 3, dedicated: true, cases: []benchCase{{"heedless", heedless.exceed}, {"client", heeding.exceed}}}
}

// A phone starts a call, and doesn't wait for it.
type phone func(_ *call.Request, done func([]byte, error))

// A phoneMaker connects a phone, on a socket of its own, until ctx ends.
type phoneMaker func(ctx context.Context, entry local.Node, token string) (phone, error)

// heedless phones send each call once, and never back off.
var heedless phoneMaker = func(ctx context.Context, entry local.Node, token string) (phone, error) {
	s, err := dial(ctx, entry, token)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	open, tag := map[uint64]func([]byte, error){}, uint64(0)
	go func() {
		_ = s.read(func(r *record.Record) { // offer reports the calls that are left
			mu.Lock()
			defer mu.Unlock()
			done := open[r.Tag]
			if delete(open, r.Tag); r.Reply.Err == nil {
				done(r.Reply.Result, nil)
			} else if done != nil { // or the token was refused
				done(nil, r.Reply.Err)
			}
		})
	}()
	var message []byte
	return func(req *call.Request, done func([]byte, error)) {
		mu.Lock()
		tag++
		open[tag] = done
		mu.Unlock()
		message = (&record.Record{Type: record.Call, Tag: tag, Request: *req}).Append(message[:0])
		s.write(message)
	}, nil
}

// heeding phones have the Go client.
var heeding phoneMaker = func(ctx context.Context, entry local.Node, token string) (phone, error) {
	pool := client.NewPool(client.Config{Token: token})
	context.AfterFunc(ctx, pool.Close)
	player := pool.NewClient(client.Options{Entries: []client.Entry{{Name: entry.Name, URL: entry.URL}}})
	return func(req *call.Request, done func([]byte, error)) {
		player.Go(client.Request{Function: req.Group.Function, Group: req.Group.Name, Method: req.Method, Argument: req.Argument},
			func(reply client.Reply, err error) { done(reply.Result, err) })
	}, nil
}

func (connect phoneMaker) exceed(ctx context.Context, r *rig) ([]Figure, error) {
	c, err := r.counters(ctx, shape{call.Strict, r.Groups, 1, 0})
	if err != nil {
		return nil, err
	}
	closed, err := r.apply(ctx, load{via: overOwnSockets}, c)
	if err != nil {
		return nil, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	phones := make([]phone, r.Callers)
	for i := range phones {
		if phones[i], err = connect(ctx, r.entries[0], r.token); err != nil {
			return nil, err
		}
	}
	peak := closed[0].Value
	figures := []Figure{{peak, "calls/s at the peak"}}
	for _, share := range []float64{0.5, 0.75, 1, 1.5, 2} {
		answered, inTime, err := r.offer(ctx, phones, c, share*peak)
		if err != nil {
			return nil, err
		}
		figures = append(figures, Figure{answered, fmt.Sprintf("answered/s at %gx", share)}, Figure{inTime, fmt.Sprintf("in time/s at %gx", share)})
	}
	return figures, c.verify(ctx, r)
}

// offer gives the calls a second that succeeded, and those that did so in time from when they were due. Each group has one phone.
func (r *rig) offer(ctx context.Context, phones []phone, c *counters, rate float64) (answered, inTime float64, _ error) {
	var open, succeeded, prompt atomic.Int64
	var all sync.WaitGroup
	began, senders := time.Now(), min(len(phones), 4)
	for sender := range senders {
		all.Go(func() {
			var own []int
			for i := range c.tallies {
				if i%len(phones)%senders == sender {
					own = append(own, i)
				}
			}
			for n := sender; time.Since(began) < r.Duration && ctx.Err() == nil; n += senders {
				due := began.Add(time.Duration(float64(n) / rate * float64(time.Second)))
				time.Sleep(time.Until(due))
				i, write := own[rand.IntN(len(own))], rand.IntN(2) == 0
				least := c.begin(i, write)
				open.Add(1)
				phones[i%len(phones)](c.request(i, write), func(result []byte, err error) {
					defer open.Add(-1)
					if count, err := c.count(result, err); err == nil {
						if c.check(i, write, least, count); time.Since(began) <= r.Duration {
							succeeded.Add(1)
						}
						if time.Since(due) <= call.UsualAllowance {
							prompt.Add(1)
						}
					}
				})
			}
		})
	}
	all.Wait()
	err := eventually(ctx, func() error {
		if n := open.Load(); n > 0 {
			return fmt.Errorf("%d calls have had no answer", n)
		}
		return nil
	})
	return float64(succeeded.Load()) / r.Duration.Seconds(), float64(prompt.Load()) / r.Duration.Seconds(), err
}
