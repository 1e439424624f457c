package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tagalong/internal/call"
)

// closeWithin is how long closing waits for unsaved writes.
const closeWithin = 3 * time.Second

// UnsavedError lists the writes that only a cut-off site held when their Client closed. They are lost if that site's disk is.
// To make sure of them, call them again through another Client, in order and under the same IDs.
type UnsavedError struct {
	Writes []Request
	// Sessions has, for each write, what it had seen. Give it to the other Client's AddSession, or an earlier write may land later.
	Sessions []string
}

func (e *UnsavedError) Error() string {
	return fmt.Sprintf("%d writes are saved only at a cut-off site, the first of them to %v", len(e.Writes), e.Writes[0].group())
}

// Close fails the calls in flight, and tries for up to 3 s to save the writes that are unsaved; [Client.Flush] can wait longer.
// Its error holds an [*UnsavedError] if any remain, and whatever Flush has yet to report.
func (c *Client) Close() error {
	c.stopCalls()
	err := c.drain()
	if c.ownsPool {
		c.pool.Close()
	}
	return err
}

// Close closes every Client and socket. It logs what their Close would have reported.
func (p *Pool) Close() {
	p.mu.Lock()
	clients := slices.Clone(p.clients)
	p.mu.Unlock()
	var draining sync.WaitGroup
	for _, c := range clients {
		drain := func() {
			if err := c.drain(); err != nil {
				slog.Warn("a Tagalong client has closed with writes that may be lost", "cause", err)
			}
		}
		if c.stopCalls(); c.Unsaved() > 0 {
			draining.Go(drain)
		} else {
			drain()
		}
	}
	draining.Wait()
	p.stop()
	p.web.http.CloseIdleConnections()
}

// stopCalls ends all but the resending of unsaved writes.
func (c *Client) stopCalls() {
	c.mu.Lock()
	defer c.unlock()
	c.closing = true
	for _, op := range slices.Clone(c.calls) {
		if op.resend == nil && !op.finished {
			op.fail(errClosed())
		}
	}
}

func (c *Client) drain() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
	defer cancel()
	c.awaitSaved(ctx)
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return nil
	}
	c.closed = true
	for len(c.calls) > 0 {
		c.calls[0].fail(errClosed())
	}
	for _, r := range c.routes {
		c.detach(r)
	}
	c.routes, c.home = nil, nil
	c.pool.remove(c)

	var unsaved UnsavedError
	for _, g := range c.groups {
		if g.unsaved == nil {
			continue
		}
		g.unsaved.end()
		g.takeInResent()
		for i, w := range g.unsaved.writes {
			request := w.request
			request.Timeout, request.Once = 0, false
			unsaved.Writes, unsaved.Sessions = append(unsaved.Writes, request), append(unsaved.Sessions, g.unsaved.sessionOf(i))
		}
	}
	if len(unsaved.Writes) > 0 {
		return errors.Join(&unsaved, c.takeRefusal())
	}
	return c.takeRefusal()
}

func errClosed() *Error { return call.Errorf(Unavailable, "the client is closed") }
