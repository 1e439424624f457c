package operate

import (
	"context"

	"tagalong/client"
	"tagalong/internal/service"
)

// Recover brings any number of lost groups back, a request at a time, and tells visit of each.
func (c *Cluster) Recover(ctx context.Context, wanted client.Recovery, visit func(client.Recovered)) error {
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
