package operate

import (
	"context"

	"tagalong/client"
)

// FailingGroups gives a page of the groups that keep something failed. One that may lack some is asked for again, since most outages are short.
func (c *Cluster) FailingGroups(ctx context.Context, cursor string) (page client.FailingGroups, err error) {
	for attempt := 1; ; attempt++ {
		page, err = Get(ctx, c, func(a *client.Admin) (client.FailingGroups, error) { return a.FailingGroups(ctx, cursor) })
		if err != nil || len(page.Silent) == 0 || attempt == maxAttempts || !pause(ctx) {
			return page, err
		}
	}
}
