package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"tagalong/client"
)

var levels = []string{"strict", "bounded", "causal"}

func newID() string { return uuid.Must(uuid.NewV7()).String() }

func TestOrderOnARealCluster(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.story(t, "a stream of writes keeps its order through moves and outages", streamsKeepTheirOrder)
	c.story(t, "writes in flight need no second attempt", writesNeedNoSecondAttempt)
	c.story(t, "a write that was given up doesn't land behind the next", givenUpWriteStaysBehind)
	c.story(t, "refusals and reads hold up no write", refusalsHoldUpNoWrite)
}

func (c *city) clientWith(cfg client.Config, options client.Options) *client.Client {
	cfg.Token = c.Token
	pool := client.NewPool(cfg)
	c.Cleanup(pool.Close)
	return pool.NewClient(options)
}

// A stream's n-th write swaps n-1 for n, so the key ends on the last number only if every write has run in its turn.
type stream struct {
	*client.Client
	group  string
	ownIDs bool
	sent   int
	calls  sync.WaitGroup
	tries  atomic.Int64
}

func (s *stream) next(c *city) {
	old := fmt.Sprintf(`"%d"`, s.sent)
	if s.sent++; s.sent == 1 {
		old = "null"
	}
	req := to(s.group, "cas", fmt.Sprintf(`{"key":"k","old":%s,"new":"%d"}`, old, s.sent))
	if s.ownIDs {
		req.ID = newID()
	}
	s.calls.Add(1)
	s.Go(req, func(reply client.Reply, err error) {
		if s.tries.Add(int64(reply.Attempts)); err != nil {
			c.Errorf("%s: %v", s.group, err)
		}
		s.calls.Done()
	})
}

func (s *stream) check(c *city) {
	s.calls.Wait()
	want := fmt.Sprintf(`{"value":"%d"}`, s.sent)
	read := to(s.group, "get", `{"key":"k"}`)
	read.ID = newID() // so that no bounded copy answers
	if got := string(c.must(s.Client, read).Result); got != want {
		c.Errorf("%s ends on %s, want %s", s.group, got, want)
	}
}

func streamsKeepTheirOrder(c *city) {
	jitter := func(string) time.Duration { return rand.N(3 * time.Millisecond) }
	var streams []*stream
	for _, level := range levels {
		for _, way := range []string{"socket", "http", "own-ids", "jitter"} {
			options := client.Options{Entries: c.entries("e1", "e2", "e3")}
			if way == "jitter" {
				options.Delay = jitter
			}
			s := &stream{Client: c.clientWith(client.Config{HTTP: way == "http"}, options), group: "kv/stream-" + level + "-" + way, ownIDs: way == "own-ids"}
			c.Create("r1", s.group, level)
			streams = append(streams, s)
		}
	}
	during := func(event func()) {
		over := make(chan struct{})
		var sending sync.WaitGroup
		sending.Go(func() {
			for i := 0; i < 40; i++ {
				for _, s := range streams {
					s.next(c)
				}
				select {
				case <-over:
					time.Sleep(2 * time.Millisecond)
				case <-time.After(10 * time.Millisecond):
				}
			}
		})
		event()
		close(over)
		sending.Wait()
	}
	attach := func(names ...string) {
		for _, s := range streams {
			s.SetEntries(c.entries(names...)...)
		}
	}
	during(func() {})
	during(func() { attach("e4", "e3", "e2") })
	during(func() {
		for _, s := range streams {
			c.Move(s.group, "e2")
		}
	})
	during(func() { c.Fault("pause", "e4") })
	during(func() { c.Fault("resume", "e4") })
	for _, s := range streams {
		s.check(c)
		c.Logf("%s: %d writes took %d attempts", s.group, s.sent, s.tries.Load())
	}
}

func writesNeedNoSecondAttempt(c *city) {
	const burst = 50
	for _, level := range levels {
		s := &stream{Client: c.backend("e1"), group: "kv/burst-" + level}
		c.Create("e1", s.group, level)
		// A move, or a site that opens, may cost a burst its order; once they are over, none does.
		c.until("a burst to a "+level+" group is answered at the first attempt", func() bool {
			s.tries.Store(0)
			for range burst {
				s.next(c)
			}
			s.calls.Wait()
			return s.tries.Load() == burst
		})
		s.check(c)
	}
}

func givenUpWriteStaysBehind(c *city) {
	for _, at := range []struct{ level, owner string }{{"strict", "r1"}, {"bounded", "r1"}, {"causal", "r1"}, {"causal", "e1"}} {
		level, group := at.level, "kv/given-up-"+at.level+"-"+at.owner
		set := func(value string) client.Request { return to(group, "put", `{"key":"k","value":"`+value+`"}`) }
		c.Create("r1", group, level)
		c.Move(group, at.owner)
		var arrived atomic.Bool
		p := c.clientWith(client.Config{}, client.Options{Entries: c.entries("e1"), OnAttempt: func(a client.Attempt) {
			if a.Late && !a.Resend && strings.Contains(string(a.Request.Argument), "old") {
				arrived.Store(true)
			}
		}})
		c.must(p, set("start"))
		c.until("e1 runs a causal group's reads", func() bool { return level != "causal" || c.must(p, to(group, "get", `{"key":"k"}`)).Node == "e1" })
		c.Fault("pause", "e1")
		old := set("old")
		ctx, cancel := context.WithTimeout(c.Context(), 50*time.Millisecond)
		reply, err := p.Call(ctx, old)
		if cancel(); err == nil || !reply.Err.MaybeApplied {
			c.Fatalf("a write at a paused entry gave %v", err)
		}
		p.SetEntries(c.entries("e3")...)
		c.must(p, set("new"))
		c.Fault("resume", "e1")
		c.until("the paused entry has passed the write on", arrived.Load)

		holds := func(want string) {
			c.Helper()
			other := c.backend("e1") // whose site, if it has run the old write, shows it at once
			other.AddSession("kv", group[len("kv/"):], p.Session("kv", group[len("kv/"):]))
			read := to(group, "get", `{"key":"k"}`)
			read.ID = newID() // so that no bounded copy answers
			if got := string(c.must(other, read).Result); !strings.Contains(got, want) {
				c.Errorf("%s holds %s, want %q", group, got, want)
			}
		}
		holds("new")
		if old.ID = reply.ID; level != "causal" {
			c.must(p, old) // it never ran, so its repeat does
			holds("old")
		}
		c.AwaitReady("e1")
	}
}

func refusalsHoldUpNoWrite(c *city) {
	p := c.backend("e2")
	var calls sync.WaitGroup
	var attempts atomic.Int64
	const rounds = 100
	for range rounds {
		for _, step := range []struct {
			method string
			want   client.Code
		}{{"spend", client.FunctionError}, {"list", ""}, {"grant", ""}, {"spend", ""}} {
			calls.Add(1)
			p.Go(to("inventory/refusals", step.method, `{"item":"gem","n":1}`), func(reply client.Reply, err error) {
				if attempts.Add(int64(reply.Attempts)); client.CodeOf(err) != step.want {
					c.Errorf("%s gave %v, want %q", step.method, err, step.want)
				}
				calls.Done()
			})
		}
	}
	calls.Wait()
	c.Logf("%d calls took %d attempts", 4*rounds, attempts.Load())
}
