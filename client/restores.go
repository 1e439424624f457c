package client

import (
	"context"
	"net/http"

	"tagalong/internal/api/schema"
)

// RestoreStep asks for a step of a restore.
type RestoreStep = schema.RestoreStep

// RaiseBarrier begins a step, counted from 1, of a restore with a random name. Requests under the context that it gives belong to that step,
// and are refused once it is over. A group that they hold or import takes no change that was in flight before the step.
func (a *Admin) RaiseBarrier(ctx context.Context, step RestoreStep) (context.Context, error) {
	const maxTries = 8 // to overtake a running restore, which raises barriers of its own
	free, url := schema.WithBarrier(ctx, 0), a.url+"/v1/barrier"
	for try := 1; ; try++ {
		if step.Step == 1 { // if this request is delayed, it must not stop a restore that has begun since
			latest, err := exchange[schema.Raised](free, a.web, http.MethodGet, url, nil)
			if err != nil {
				return ctx, err
			}
			step.After = &latest.Barrier
		}
		raised, err := exchange[schema.Raised](free, a.web, http.MethodPost, url, step)
		if step.Step > 1 || CodeOf(err) != Conflict || try == maxTries {
			return schema.WithBarrier(ctx, raised.Barrier), err
		}
	}
}

// RestoreProgress is how far the latest restore has come.
type RestoreProgress = schema.RestoreProgress

// RestoreProgress gives what the latest restore has noted.
func (a *Admin) RestoreProgress(ctx context.Context) (RestoreProgress, error) {
	return exchange[RestoreProgress](ctx, a.web, http.MethodGet, a.url+"/v1/restore", nil)
}

// NoteRestoreProgress needs a context from RaiseBarrier.
func (a *Admin) NoteRestoreProgress(ctx context.Context, p RestoreProgress) error {
	return a.do(ctx, http.MethodPut, a.url+"/v1/restore", p)
}
