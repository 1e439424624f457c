package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/api/schema"
)

func (c *Cluster) restoreProgress(ctx context.Context) (client.RestoreProgress, error) {
	return Get(ctx, c, func(a *client.Admin) (client.RestoreProgress, error) { return a.RestoreProgress(ctx) })
}

func (r *restore) readProgress(ctx context.Context) (err error) {
	r.progress, err = r.restoreProgress(ctx)
	return err
}

func (r *restore) noteProgress(ctx context.Context, stage schema.RestoreStage) error {
	r.progress.Backup, r.progress.Stage, r.progress.Failed = r.backup.summary.Began, stage, len(r.list())
	r.progress.Mendable = slices.ContainsFunc(r.list(), func(f Failure) bool {
		return !strings.HasPrefix(f.Cause, unsavedCause) && f.Cause != errUnlisted.Error()
	})
	return r.Do(ctx, func(a *client.Admin) error { return a.NoteRestoreProgress(ctx, r.progress) })
}

// onlyHoldsAreLeft reports whether a restore of this backup was interrupted once every group was in place.
func (r *restore) onlyHoldsAreLeft() bool {
	return r.progress.Stage == schema.Releasing && r.progress.Failed == 0 && r.progress.Backup.Equal(r.backup.summary.Began)
}

// spareAllBut notes the functions that stay beside the backup's. Their messages will link them to it, which is no reason to empty them.
func (r *restore) spareAllBut(ctx context.Context, turnedBack map[string]bool) error {
	functions, err := r.Functions(ctx)
	for _, f := range Latest(functions) {
		if !r.hasFunction(f.Name) && !turnedBack[f.Name] && !r.spared(f.Name) {
			r.progress.Spared = append(r.progress.Spared, f.Name)
		}
	}
	return err
}

func (r *restore) spared(function string) bool {
	return slices.Contains(r.progress.Spared, function) && !r.hasFunction(function)
}

// noteRestore leaves the cluster Healthy: no node is at fault.
func (h *Health) noteRestore() {
	switch p, backup := h.Restore, h.Restore.Backup.Format(time.RFC3339); {
	case p.Stage == schema.Importing, p.Stage == schema.Releasing:
		h.note(fmt.Sprintf("the restore of the backup of %s is unfinished, and holds groups' messages", backup),
			"if it isn't running, finish it: tagalong restore FILE --overwrite")
	case p.Failed > 0:
		h.note(fmt.Sprintf("the restore of the backup of %s failed for %d groups, and may hold their messages for a day", backup, p.Failed),
			"mend the cause and run it again with --overwrite, or end each hold with PUT /v1/groups/FUNCTION/GROUP/hold")
	}
}
