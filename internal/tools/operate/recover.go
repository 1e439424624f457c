package operate

import (
	"context"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// Recover brings any number of lost groups back, and tells visit of each. Before it waits for the nodes that were given up to stop serving, it tells waiting.
func (c *Cluster) Recover(ctx context.Context, wanted client.Recovery, visit func(client.Recovered), waiting func(groups int, wait time.Duration)) error {
	for {
		var later []call.Group
		var wait time.Duration
		err := c.askToRecover(ctx, wanted, func(r client.Recovered) {
			if r.WaitMillis == 0 {
				visit(r)
			} else {
				later, wait = append(later, r.Group), max(wait, time.Duration(r.WaitMillis)*time.Millisecond)
			}
		})
		if err != nil || len(later) == 0 {
			return err
		}
		waiting(len(later), wait)
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(wait):
			wanted.Groups, wanted.All = later, false
		}
	}
}

// askToRecover goes through the groups once, a request at a time.
func (c *Cluster) askToRecover(ctx context.Context, wanted client.Recovery, visit func(client.Recovered)) error {
	for left := wanted.Groups; ; {
		var page client.Recoveries
		batch := min(len(left), service.MaxRecoveredAtOnce)
		wanted.Groups, left = left[:batch], left[batch:]
		err := c.Change(ctx, func(a *client.Admin) (err error) {
			page, err = a.Recover(ctx, wanted)
			return err
		})
		for _, r := range page.Groups {
			visit(r)
		}
		if wanted.Cursor = page.Next; err != nil || len(left) == 0 && page.Next == "" {
			return err
		}
	}
}
