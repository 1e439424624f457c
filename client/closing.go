package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
)

// closeWithin is how long closing waits to hear that local writes are saved.
const closeWithin = 3 * time.Second

// An UnsavedGroup is one whose local writes were not known to be saved when their Client closed. Its site saves them when the cut heals.
// To learn whether it has, give the Session to another Client's AddSession, and Flush.
type UnsavedGroup struct{ Function, Group, Session string }

// UnsavedError lists them.
type UnsavedError struct{ Groups []UnsavedGroup }

func (e *UnsavedError) Error() string {
	return fmt.Sprintf("local writes are not known to be saved in %d groups, among them %s/%s", len(e.Groups), e.Groups[0].Function, e.Groups[0].Group)
}

// Close fails the calls in flight, and flushes for up to 3 s; [Client.Flush] can wait longer.
// Its error holds an [*UnsavedError] if local writes remain, and any loss that Flush has yet to report.
func (c *Client) Close() error {
	if !c.stopCalls() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
	defer cancel()
	_ = c.flushAll(ctx) // what is left is listed below
	if c.shut(); c.ownsPool {
		c.pool.Close()
	}
	if groups := c.unsavedGroups(); len(groups) > 0 {
		return errors.Join(&UnsavedError{groups}, c.takeLosses())
	}
	return c.takeLosses()
}

// Close closes every Client and socket. It doesn't flush.
func (p *Pool) Close() {
	p.mu.Lock()
	clients := slices.Clone(p.clients)
	p.mu.Unlock()
	for _, c := range clients {
		c.shut()
	}
	p.stop()
	p.web.http.CloseIdleConnections()
}

// stopCalls ends all calls but those of a flush. It reports whether the Client was open.
func (c *Client) stopCalls() bool {
	c.mu.Lock()
	defer c.unlock()
	c.closing = true
	for _, op := range slices.Clone(c.calls) {
		if !op.flushes() && !op.finished {
			op.fail(errClosed())
		}
	}
	return !c.closed
}

func (c *Client) shut() {
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return
	}
	c.closing, c.closed = true, true
	for len(c.calls) > 0 {
		c.calls[0].fail(errClosed())
	}
	for _, r := range c.routes {
		c.detach(r)
	}
	c.routes, c.home = nil, nil
	c.pool.remove(c)
}

func errClosed() *Error { return call.Errorf(Unavailable, "the client is closed") }
