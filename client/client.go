package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"tagalong/internal/call"
)

// Options describe one Client of a Pool.
type Options struct {
	// Entries are the entry, its standby, and perhaps more for when those are out, best first.
	Entries []Entry
	// Delay holds back every message to or from the named entry, to play a radio link in tests. It must not use the Client.
	Delay func(entry string) time.Duration
	// Carry is Delay for those who keep their own timers: it calls arrive once the message has come to the entry, or from it.
	Carry func(entry string, toEntry bool, arrive func())
	// Reached goes with Carry, and reports whether a message that left the entry at a time has come by now. It must not use the Client.
	// Without it, a notice begins its way to an idle Client only with the next call.
	Reached func(entry string, left time.Time) bool
	// OnSend hears of each attempt before it leaves, so that it can be recorded even if it never ends. It must not block, or use the Client.
	OnSend func(Attempt)
	// OnAttempt hears how each attempt ended, even one that ends after its call. It must not block.
	OnAttempt func(Attempt)
}

// A Client is one player's session with a cluster. It is safe for concurrent use.
type Client struct {
	pool      *Pool
	index     int // in the Pool, under its lock
	ownsPool  bool
	carry     func(entry string, toEntry bool, arrive func())
	reached   func(entry string, left time.Time) bool
	onSend    func(Attempt)
	onAttempt func(Attempt)

	mu         sync.Mutex
	deferred   []func() // run once the lock is released
	routes     []*route
	home       *route // where calls go
	groups     map[call.Group]*group
	calls      []*operation
	roundTrip  time.Duration // smoothed
	budget     budget
	watchQueue watchQueue
	travelled  bool // its cell has changed, and no entry there has been told
	unheeded   bool // a notice has come since it last steered
	closing    bool // only a flush still makes calls
	closed     bool
	started    uint64 // counts calls
	names      []*Names
	finder     *finder // set by Dial
}

// NewClient starts to connect, and doesn't wait.
func (p *Pool) NewClient(options Options) *Client {
	c := &Client{pool: p, carry: options.Carry, reached: options.Reached, onSend: options.OnSend, onAttempt: options.OnAttempt, roundTrip: 50 * time.Millisecond}
	if delay := options.Delay; delay != nil {
		c.carry = func(entry string, _ bool, arrive func()) { time.AfterFunc(delay(entry), arrive) }
		c.reached = func(entry string, left time.Time) bool { return time.Since(left) >= delay(entry) }
	} else if c.reached == nil {
		c.reached = func(string, time.Time) bool { return c.carry == nil }
	}
	p.add(c)
	c.SetEntries(options.Entries...)
	return c
}

// unlock releases the lock and runs what was put off, so that no callback or link is entered under it.
func (c *Client) unlock() {
	deferred := c.deferred
	c.deferred = nil
	c.mu.Unlock()
	for _, f := range deferred {
		f()
	}
}

func (c *Client) later(f func()) { c.deferred = append(c.deferred, f) }

// travel runs f after a message's way to or from an entry. The lock must not be held.
func (c *Client) travel(l *link, toEntry bool, f func()) {
	if c.carry == nil {
		f()
	} else {
		c.carry(l.label(), toEntry, f)
	}
}

// transmit is travel to an entry, for those who hold the lock.
func (c *Client) transmit(l *link, f func()) { c.later(func() { c.travel(l, true, f) }) }

// Go starts a call without a goroutine of its own. Done is called once, and must not block.
// Writes to one group take effect in the order that they were started, by Go or by Call, without waiting for each other.
func (c *Client) Go(req Request, done func(Reply, error)) {
	c.start(&operation{request: req, done: done})
}

// Call runs a method, trying again under one request ID until it is answered or its time is up.
// The error holds an [*Error], and also the context's error if that ended the call.
func (c *Client) Call(ctx context.Context, req Request) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, fmt.Errorf("%w: %w", call.Errorf(Timeout, "the call was not started"), err)
	}
	if deadline, ok := ctx.Deadline(); ok && req.Timeout == 0 {
		req.Timeout = time.Until(deadline)
	}
	var reply Reply
	finished := make(chan error, 1)
	op := &operation{request: req, done: func(r Reply, err error) {
		reply = r
		finished <- err
	}}
	c.start(op)
	var err error
	select {
	case err = <-finished:
	case <-ctx.Done():
		op.abandon()
		if err = <-finished; err != nil {
			err = fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
	return reply, err
}
