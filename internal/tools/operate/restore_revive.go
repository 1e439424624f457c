package operate

import (
	"context"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// reviveEnded brings back, for the imports to fill, those of the backup's groups that are gone and have a life span or owe messages.
// All groups must be held, so that no more of them end. Their links must have been read, since a group that is revived loses its counts.
func (r *restore) reviveEnded(ctx context.Context) error {
	ended, err := r.findEnded(ctx, r, call.MaxHold)
	if err != nil || len(ended.groups) == 0 {
		return err
	}
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		return r.eachSaved(func(g call.Group, state []byte) error {
			if !ended.groups[g] || r.undeployed[g.Function] != nil {
				return nil
			}
			saved, err := archives.Describe(state)
			if err != nil {
				return r.note(ctx, g, err)
			}
			r.held[g], r.revived[g] = true, true
			start(g, func(ctx context.Context, a *client.Admin, g call.Group) error {
				return a.Revive(ctx, g.Function, g.Name, saved.Level)
			})
			return ctx.Err()
		})
	})
}
