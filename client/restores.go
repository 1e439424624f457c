package client

import (
	"context"
	"net/http"

	"tagalong/internal/api/schema"
)

// RaiseBarrier begins a step, counted from 1, of a restore with a random name. Requests under the context that it gives belong to that step,
// and are refused once it is over. A group that they hold or import takes no change that was in flight before the step.
func (a *Admin) RaiseBarrier(ctx context.Context, restore string, step int) (context.Context, error) {
	raised, err := exchange[schema.Raised](schema.WithBarrier(ctx, 0), a.web, http.MethodPost, a.url+"/v1/barrier", schema.RestoreStep{Restore: restore, Step: step})
	return schema.WithBarrier(ctx, raised.Barrier), err
}
