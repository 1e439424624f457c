package operate

import (
	"context"
	"maps"
	"time"

	"tagalong/client"
)

// Logs visits a function's lines. When following, it goes on through another entry if one fails, and repeats no line.
func (c *Cluster) Logs(ctx context.Context, function string, q client.LogQuery, visit func(client.LogLine)) error {
	latest := map[string]time.Time{} // by node, since their clocks differ
	for failures := 1; ; failures++ {
		began, seen := time.Now(), maps.Clone(latest)
		err := c.Entry(ctx).Logs(ctx, function, q, func(line client.LogLine) {
			if line.Time.After(seen[line.Node]) {
				latest[line.Node] = line.Time
				visit(line)
			}
		})
		if q.Follow && time.Since(began) > time.Second {
			failures = 0
		}
		if !transient(err) || failures == maxAttempts || !pause(ctx) {
			return err
		}
	}
}
