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

// UnsavedError stands for the local writes that were not known to be saved when their Client closed. Their site saves them when the cut heals.
// To learn whether it has, give the Sessions to another Client's AddSession. Then Flush, or make the calls.
type UnsavedError struct {
	Writes   []Request // for each group, the call that waits for its local writes
	Sessions []string  // for each of those
}

func (e *UnsavedError) Error() string {
	return fmt.Sprintf("local writes are not known to be saved in %d groups, among them %v", len(e.Writes), e.Writes[0].group())
}

// Close fails the calls in flight, and flushes for up to 3 s; [Client.Flush] can wait longer.
// Its error holds an [*UnsavedError] if local writes remain, and any loss that Flush has yet to report.
func (c *Client) Close() error {
	takeLosses := c.watchLosses()
	if !c.stopCalls() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
	defer cancel()
	_ = c.flushAll(ctx) // what is left is listed below
	if c.shut(); c.ownsPool {
		c.pool.Close()
	}
	if left := c.unsaved(); len(left.Writes) > 0 {
		return errors.Join(&left, takeLosses())
	}
	return takeLosses()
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
