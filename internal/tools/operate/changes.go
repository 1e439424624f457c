package operate

import (
	"context"
	"time"

	"tagalong/client"
)

const followEvery, acknowledgeEvery = 100 * time.Millisecond, time.Second

// Changes visits the pages of a function's feed up to its present end, or for ever if it follows. It then outlasts faults, and reports each to warn.
// As a named reader, it acknowledges the pages that it has visited.
func (c *Cluster) Changes(ctx context.Context, function string, q client.FeedQuery, follow bool, visit func(client.ChangePage) error, warn func(error)) error {
	acknowledged, acknowledgedAt := "", time.Now()
	acknowledge := func() error {
		if q.As == "" || q.Cursor == acknowledged {
			return nil
		}
		err := c.Change(ctx, func(a *client.Admin) error { return a.Acknowledge(ctx, function, q.As, q.Cursor) })
		if acknowledgedAt = time.Now(); err == nil {
			acknowledged = q.Cursor
		}
		return err
	}
	for {
		page, err := Get(ctx, c, func(a *client.Admin) (client.ChangePage, error) { return a.Changes(ctx, function, q) })
		if err == nil {
			if q.Cursor, err = page.Cursor, visit(page); err != nil {
				return err
			}
			if !follow && !page.More && page.Silent == 0 { // or the next page has that shard's changes, or is an error
				return acknowledge()
			}
			if time.Since(acknowledgedAt) >= acknowledgeEvery {
				err = acknowledge()
			}
		}
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case follow && transient(err):
			warn(err)
		case err != nil:
			return err
		}
		if page.More {
			continue
		}
		select {
		case <-ctx.Done():
		case <-time.After(followEvery):
		}
	}
}
