package client

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

const (
	connectWithin = 5 * time.Second
	// A quiet connection is tested this often. A busy one is pinged a third as often, for the clock.
	pingEvery = 25 * time.Second
	deadAfter = 2 * pingEvery
)

// A connection is one WebSocket. It ends with the entry's process, so what the entry held when it opened, it holds still.
type connection struct {
	ws      *websocket.Conn
	drop    context.CancelFunc
	dead    atomic.Bool  // it was dropped though its entry answers
	authAt  atomic.Int64 // the uptime, when it last sent a token
	lookout bool         // as the entry was last told; under the link's lock
	heard   func(bytes int)
	reader  io.Reader    // of the message that is coming
	buffer  bytes.Buffer // the reader's
	last    record.Type  // that it has read
}

// backoff is the pause before another try: random, so that clients that failed together don't return together.
func backoff(failures int, first, longest time.Duration) time.Duration {
	ceiling := min(first<<min(failures, 16), longest)
	return ceiling/2 + rand.N(ceiling/2)
}

func (l *link) stayConnected() {
	for failures, lookouts := 0, 0; l.alive.Err() == nil; failures++ {
		if l.waitAsLookout(lookouts) {
			lookouts++
		}
		began := time.Now()
		dead := l.fail(l.converse())
		if time.Since(began) > latestLookout {
			lookouts = 0
		}
		if dead {
			failures = 0
			continue
		}
		if time.Since(began) > 2*connectWithin {
			failures = 0
		}
		select {
		case <-l.alive.Done():
		case <-time.After(backoff(failures, 100*time.Millisecond, 2*time.Second)):
		}
	}
}

// converse runs one connection from dial to end, and says why it ended.
func (l *link) converse() *Error {
	ctx, drop := context.WithCancel(l.alive)
	defer drop()
	tooSlow := time.AfterFunc(connectWithin, drop)
	defer tooSlow.Stop()
	web := l.pool.web
	token, failure := web.tokens.get(ctx)
	if failure != nil {
		return failure
	}
	unavailable := func(err error) *Error {
		if ctx.Err() != nil {
			return call.Errorf(Unavailable, "%s stopped answering", l.label())
		}
		return call.Errorf(Unavailable, "no connection to %s: %v", l.label(), err)
	}
	ws, response, err := websocket.Dial(ctx, l.url+record.Path, &websocket.DialOptions{HTTPClient: web.http, Subprotocols: []string{record.Subprotocol}})
	if err != nil && response != nil && response.StatusCode >= 300 {
		failure = problemIn(response)
		failure.MaybeApplied = false
		return failure
	} else if err != nil {
		return unavailable(err)
	}
	context.AfterFunc(ctx, func() { _ = ws.CloseNow() })
	ws.SetReadLimit(-1) // the entry bounds what it holds for a client
	c := &connection{ws: ws, drop: drop, heard: l.noteHeard}
	c.authAt.Store(int64(web.clock.uptime()))
	if err := c.write((&record.Record{Type: record.Auth, Token: token, WantsProgress: true, TakesDeltas: true}).Append(nil)); err != nil {
		return unavailable(err)
	}
	for welcomed := false; ; {
		err := c.read(func(r *record.Record) {
			refused := r.Type == record.Error && r.Tag == 0
			switch {
			case r.Type == record.Welcome && !welcomed:
				welcomed = true
				tooSlow.Stop()
				l.open(ctx, c, r.Node)
			case refused && !welcomed:
				failure = r.Reply.Err
			}
			l.pool.allowance.noteHeard(c.last, r.Type)
			c.last = r.Type
			l.hear(r, c)
		})
		if failure != nil {
			return failure
		} else if err != nil {
			return unavailable(err)
		}
	}
}

func (c *connection) write(message []byte) error {
	return c.ws.Write(context.Background(), websocket.MessageBinary, message)
}

// Read gives the next piece of the message that is coming.
func (c *connection) Read(p []byte) (int, error) {
	n, err := c.reader.Read(p[:min(len(p), 4<<10)])
	if n > 0 {
		c.heard(n)
	}
	return n, err
}

// read visits the records of the next message.
func (c *connection) read(visit func(*record.Record)) error {
	_, reader, err := c.ws.Reader(context.Background())
	if err != nil {
		return err
	}
	if c.buffer.Reset(); c.buffer.Cap() > 256<<10 {
		c.buffer = bytes.Buffer{}
	}
	c.reader = reader
	if _, err := c.buffer.ReadFrom(c); err != nil {
		return err
	}
	var r record.Record
	for message := c.buffer.Bytes(); len(message) > 0; visit(&r) {
		if message, err = r.Parse(message); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) open(ctx context.Context, c *connection, node string) {
	l.publish("", func(n *news) {
		n.node, n.connection, n.failure, n.silent = node, c, nil, nil
		l.news, l.opened, l.heard, l.pinged = n, time.Now(), time.Now(), time.Now()
		l.declare()
		for _, other := range l.observed {
			l.queue(&record.Record{Type: record.Observe, Node: other})
		}
	})
	go l.write(ctx, c)
}

func (l *link) write(ctx context.Context, c *connection) {
	defer c.drop()
	for {
		l.mu.Lock()
		var messages [][]byte
		if l.news.connection == c {
			messages, l.unsent, l.bytes = l.unsent, nil, 0
		}
		l.mu.Unlock()
		for _, message := range messages {
			if c.write(message) != nil {
				return
			}
		}
		select {
		case <-l.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) hear(r *record.Record, c *connection) {
	web := l.pool.web
	switch r.Type {
	case record.Result, record.Error:
		if r.Reply.Err != nil && r.Reply.Err.Code == Unauthenticated {
			web.tokens.refused()
		}
		l.deliver(r.Tag, r.Reply, c)
	case record.Delta:
		if l.patch(r) != nil {
			c.drop()
		} else {
			l.deliver(r.Tag, r.Reply, c)
		}
	case record.Health:
		l.publish(r.Node, func(n *news) {
			silent := map[string]time.Time{}
			maps.Copy(silent, n.silent)
			if n.silent, silent[r.Node] = silent, time.Now(); r.Up {
				delete(silent, r.Node)
			}
			if r.Up && r.Node == n.node {
				n.back = time.Now()
			}
		})
	case record.Divert:
		l.publish(l.node(), func(n *news) { n.diverted = r.Diverted })
	case record.Welcome, record.Pong:
		l.restFor(r.RestMs)
		askedAt := time.Duration(r.Tag) * time.Millisecond
		if r.Type == record.Welcome {
			askedAt = time.Duration(c.authAt.Load())
		}
		if web.clock.uptime()-askedAt <= timeKeeps {
			web.clock.hear(l.node(), r.Time)
		}
		if r.Expires != 0 {
			web.tokens.expiresAt(time.UnixMilli(r.Expires), time.UnixMilli(r.Time))
		}
	}
}

// fail ends every attempt on the link. Until it is open again, new ones fail at once.
func (l *link) fail(failure *Error) (wasDead bool) {
	var orphans map[uint64]*attempt
	ended := *failure
	l.publish("", func(n *news) {
		ended.MaybeApplied = n.connection != nil // nothing is written before the welcome
		wasDead, l.lifeline.asked = n.connection != nil && n.connection.dead.Load(), time.Time{}
		n.connection, n.failure, n.silent, n.diverted = nil, failure, nil, call.Diversion{}
		orphans, l.pending, l.unsent, l.bytes = l.pending, map[uint64]*attempt{}, nil, 0
	})
	for _, a := range orphans {
		a.answer(call.Reply{Err: &ended}, nil)
	}
	return wasDead
}
