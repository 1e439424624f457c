package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
)

// A snare holds up the turn in which a node finds a peer down, as a read of a hung disk would.
type snare struct {
	slog.Handler
	set           atomic.Bool
	caught, freed chan struct{}
}

func (s *snare) Handle(ctx context.Context, r slog.Record) error {
	if (r.Message == "peer is out of reach" || r.Message == "no peer is in reach") && s.set.Swap(false) {
		close(s.caught)
		<-s.freed
	}
	return s.Handler.Handle(ctx, r)
}

// newStuckEdge runs an edge through the given function, and has its loop get stuck.
func newStuckEdge(t *testing.T, start func(*box)) (c *cluster, edge *box, free func()) {
	c = newCluster(t)
	edge = c.joiner("e2")
	s := &snare{Handler: edge.cfg.Log.Handler(), caught: make(chan struct{}), freed: make(chan struct{})}
	edge.cfg.Log = slog.New(s)
	start(edge)
	free = sync.OnceFunc(func() { close(s.freed) })
	t.Cleanup(free)
	c.add(edge, "team", 1)
	s.set.Store(true)
	eventually(t, func() error {
		c.e1.stop()
		select {
		case <-s.caught:
			return nil
		case <-time.After(2 * time.Second): // it may have taken its neighbour for down already
			c.e1.start().awaitReady()
			return errors.New("the edge never finds its neighbour down")
		}
	})
	return c, edge, free
}

func TestAStuckNodeKeepsNoClientWaiting(t *testing.T) {
	c, edge, free := newStuckEdge(t, func(b *box) { b.start() })
	admin := edge.admin(c.AdminToken)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if _, err := admin.Status(ctx, client.StatusQuery{}); ctx.Err() != nil || err == nil {
		t.Fatalf("a request in flight: %v", err)
	}
	eventually(t, func() error {
		_, err := admin.Call(ctx, client.Request{Function: "score", Group: "team", Method: "add", Argument: []byte(`{"n":1}`)})
		if failure, _ := err.(*client.Error); failure == nil || failure.MaybeApplied || !strings.Contains(failure.Detail, "stuck") {
			return fmt.Errorf("a later call: %v", err)
		}
		return nil
	})
	free()
	eventually(t, func() error { return admin.Ready(t.Context()) })
	c.add(edge, "another team", 1)
}

func TestAStuckNodeCanBeStopped(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended, released := make(chan error, 1), make(chan struct{})
	_, _, free := newStuckEdge(t, func(b *box) {
		if err := b.cfg.complete(); err != nil {
			t.Fatal(err)
		}
		go func() {
			ended <- untilStopped(ctx, func() error {
				defer close(released)
				return (&process{cfg: b.cfg}).run(ctx)
			})
		}()
	})
	stop()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("it claims a clean stop")
		}
	case <-time.After(timeout):
		t.Error("it runs on")
	}
	free()
	<-released
}
