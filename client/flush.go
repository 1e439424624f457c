package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tagalong/internal/call"
)

// Unsaved counts the groups in which the player has made or seen a local write, and has yet to hear that it is saved.
func (c *Client) Unsaved() int { return len(c.unsaved().Writes) }

func (c *Client) unsaved() (left UnsavedError) {
	c.mu.Lock()
	defer c.unlock()
	for name, g := range c.groups {
		if g.unsaved() {
			left.Writes = append(left.Writes, Request{Function: name.Function, Group: name.Name, Method: call.FlushMethod})
			left.Sessions = append(left.Sessions, g.storedSession())
		}
	}
	return left
}

// writePoll is how often a Flush looks whether the writes before it have ended.
const writePoll = 5 * time.Millisecond

// Flush waits until the local writes that the player has started or seen so far are saved.
// It fails with SessionLost, and names the groups, if any has been lost or given up, and no Flush had said so when this one began.
func (c *Client) Flush(ctx context.Context) error {
	takeLosses := c.watchLosses()
	failure := c.awaitWrites(ctx)
	if failure == nil {
		failure = c.flushAll(ctx)
	}
	return errors.Join(takeLosses(), failure)
}

// awaitWrites waits for the calls under way that a site may answer as local.
func (c *Client) awaitWrites(ctx context.Context) error {
	c.mu.Lock()
	writes := slices.Clone(c.calls)
	for {
		writes = slices.DeleteFunc(writes, func(op *operation) bool { return !op.mayBeSavedLocally() })
		if c.unlock(); len(writes) == 0 {
			return nil
		}
		if closedWithin(ctx.Done(), writePoll) {
			return fmt.Errorf("%w: %w", stillUnsaved(writes[0].request.group(), Timeout, errors.New("one has yet to be answered")), ctx.Err())
		}
		c.mu.Lock()
	}
}

func (op *operation) mayBeSavedLocally() bool {
	return !op.finished && op.push == nil && !op.asRead && !op.givenUp && !op.flushes() && !op.group.ownerRunsWrites()
}

func (c *Client) flushAll(ctx context.Context) error {
	calls := c.unsaved().Writes
	failures := make([]error, len(calls))
	var flushing sync.WaitGroup
	for i, req := range calls {
		flushing.Go(func() { failures[i] = c.flush(ctx, req) })
	}
	flushing.Wait()
	return errors.Join(failures...)
}

// flush asks until the group has said what became of its session's local writes, to this call or to any other.
func (c *Client) flush(ctx context.Context, req Request) error {
	name := req.group()
	req.Timeout = call.DefaultTimeout
	for {
		reply, err := c.Call(ctx, req)
		c.mu.Lock()
		g := c.group(name)
		if CodeOf(err) == NotFound { // the writes have gone with their group
			g.leaveSite()
		}
		settled, closed := err == nil || !g.unsaved(), c.closed
		c.unlock()
		switch {
		case settled:
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("%w: %w", stillUnsaved(name, Timeout, err), ctx.Err())
		case closed || !passing(CodeOf(err)) && CodeOf(err) != SessionLost:
			return stillUnsaved(name, CodeOf(err), err)
		}
		closedWithin(ctx.Done(), max(reply.Err.RetryAfter, 50*time.Millisecond))
	}
}

func stillUnsaved(name call.Group, code Code, cause error) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf("local writes to %v are not known to be saved: %v", name, cause), MaybeApplied: true}
}

// flushes reports whether the call is a Flush's. Every entry refuses one during a cut, so that says nothing of the entry.
func (op *operation) flushes() bool { return op.request.Method == call.FlushMethod }

// watchLosses begins a flush. What it gives ends that, with an error for the losses that had not been reported when it began.
func (c *Client) watchLosses() (take func() error) {
	c.mu.Lock()
	defer c.unlock()
	reported := map[*group]uint32{}
	for _, g := range c.groups {
		if g.flushedLosses > 0 {
			reported[g] = g.flushedLosses
		}
	}
	return func() error {
		c.mu.Lock()
		defer c.unlock()
		var names []string
		for name, g := range c.groups {
			if g.localLosses > reported[g] {
				names, g.flushedLosses = append(names, name.String()), g.localLosses
			}
		}
		if len(names) == 0 {
			return nil
		}
		return &Error{Code: SessionLost, Detail: "local writes were lost or given up in " + strings.Join(names, ", "), MaybeApplied: true}
	}
}
