package operate

import (
	"context"
	"time"

	"tagalong/client"
)

const followEvery = 100 * time.Millisecond

// Changes visits the pages of a function's feed up to its present end, or for ever if it follows. It then outlasts faults, and reports each to warn.
func (c *Cluster) Changes(ctx context.Context, function string, q client.FeedQuery, follow bool, visit func(client.ChangePage) error, warn func(error)) error {
	for {
		page, err := Get(ctx, c, func(a *client.Admin) (client.ChangePage, error) { return a.Changes(ctx, function, q) })
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case follow && transient(err):
			warn(err)
		case err != nil:
			return err
		default:
			if q.Cursor, err = page.Cursor, visit(page); err != nil {
				return err
			}
		}
		if page.More {
			continue
		}
		if !follow && page.Silent == 0 { // or the next page has that shard's changes, or is an error
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(followEvery):
		}
	}
}
