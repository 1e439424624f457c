package client

import (
	"context"
	"strings"
)

// Unsaved counts the writes that are so far held only by a cut-off site and this Client.
func (c *Client) Unsaved() int {
	c.mu.Lock()
	defer c.unlock()
	return c.unsaved
}

// Flush waits until the writes that are unsaved now have been saved.
// Its error names every such write since the last Flush that was refused when sent again, and so may be lost.
func (c *Client) Flush(ctx context.Context) error {
	if !c.awaitSaved(ctx) {
		return ctx.Err()
	}
	c.mu.Lock()
	defer c.unlock()
	if c.closed && c.unsaved > 0 {
		return &Error{Code: Unavailable, Detail: "the client is closed, with writes that are saved only at a cut-off site", MaybeApplied: true}
	}
	return c.takeRefusal()
}

func (c *Client) awaitSaved(ctx context.Context) bool {
	c.mu.Lock()
	var awaited []chan struct{}
	for _, g := range c.groups {
		if g.unsaved != nil && !c.closed {
			awaited = append(awaited, g.unsaved.over)
			g.unsaved.urgent = true
			g.unsaved.timer.Reset(0)
		}
	}
	c.unlock()
	for _, over := range awaited {
		select {
		case <-over:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// takeRefusal gives one error for all the writes that are yet to be reported, with the code of the first.
func (c *Client) takeRefusal() error {
	refused := c.refused
	if c.refused = nil; len(refused) == 0 {
		return nil
	}
	details := make([]string, len(refused))
	for i, err := range refused {
		details[i] = err.Detail
	}
	return &Error{Code: refused[0].Code, Detail: strings.Join(details, "\n"), MaybeApplied: true}
}
