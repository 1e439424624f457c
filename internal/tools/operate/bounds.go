package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/call"
)

// boundPollEvery is for the nodes that are out, which may come back before the old bound has passed.
const boundPollEvery = 5 * time.Second

// errOvertaken ends a deploy for good: one that came while it waited is the later of the two, and must stand.
var errOvertaken = errors.New("this command has given up")

// outwaitBound repeats a request for as long as it is refused because a node that is out may go by a longer bound. It counts those waits.
func (c *Cluster) outwaitBound(ctx context.Context, waits *atomic.Int64, request func(*client.Admin) error) func(*client.Admin) error {
	waited := false
	return func(a *client.Admin) error {
		for ; ; waited = true {
			err := request(a)
			if waited && client.CodeOf(err) == client.Conflict {
				return fmt.Errorf("%w, so %w", err, errOvertaken)
			}
			refusal, ok := errors.AsType[*client.Error](err)
			if !ok || refusal.Code != client.NoQuorum || refusal.RetryAfter == 0 || refusal.MaybeApplied {
				return err
			}
			if waits.Add(1); !waited && c.OnWait != nil {
				c.OnWait(refusal.Detail)
			}
			select {
			case <-ctx.Done():
				return err
			case <-time.After(min(refusal.RetryAfter, boundPollEvery)):
			}
		}
	}
}

// prepareBounds does the waiting for a restore's deploys, all at once, before any message is held or any function turned back.
// Whatever else goes wrong is left to those deploys, which know what to make of it.
func (c *Cluster) prepareBounds(ctx context.Context, deploys []deployStep) (waited bool, _ error) {
	var waits atomic.Int64
	var all errgroup.Group
	for i, d := range deploys {
		if i > 0 && deploys[i-1].Name == d.Name { // a notice holds only for the present version
			continue
		}
		all.Go(func() error {
			return c.Do(ctx, c.outwaitBound(ctx, &waits, func(a *client.Admin) error {
				return a.PrepareBound(ctx, d.Name, cmp.Or(d.Manifest.Bound, call.DefaultBound))
			}))
		})
	}
	if err := all.Wait(); err != nil && ctx.Err() != nil {
		return false, fmt.Errorf("nothing was restored: %w", err)
	}
	return waits.Load() > 0, nil
}
