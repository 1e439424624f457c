package operate

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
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
	r.progress.Mendable = r.anyMendable()
	return r.Do(ctx, func(a *client.Admin) error { return a.NoteRestoreProgress(ctx, r.progress) })
}

// onlyHoldsAreLeft reports whether a restore of this backup was interrupted once every group was in place.
func (r *restore) onlyHoldsAreLeft() bool {
	return r.progress.Stage == schema.Releasing && r.progress.Failed == 0 && r.progress.Backup.Equal(r.backup.summary.Began)
}

// leavesAMix reports whether a restore has turned back some groups, and may yet turn back others.
func leavesAMix(p client.RestoreProgress) bool { return p.Stage == schema.Importing || p.Mendable }

// askAboutUnfinished refuses to end the holds and the record of another backup's restore, unless this one replaces all that it may have touched.
func (r *restore) askAboutUnfinished(ctx context.Context) error {
	if !leavesAMix(r.progress) || r.progress.Backup.Equal(r.backup.summary.Began) || r.Linked == KeepLinked {
		return nil
	}
	groups, err := r.allGroups(ctx)
	if groups = slices.DeleteFunc(groups, r.ours); len(groups) == 0 {
		return err
	}
	return fmt.Errorf("the restore of the backup of %s is unfinished or failed for some groups, and this backup lacks functions that it may have turned back in part, such as %q, so nothing was changed. "+
		"Finish that restore first, or give --linked keep to leave their groups as they are", r.progress.Backup.Format(time.RFC3339), groups[0].Function)
}

// spareAllBut notes the functions that stay beside the backup's, in whole or in part. Their messages will link them to it, which is no reason to empty them.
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

// needsWord reports whether a linked group may be one that an earlier restore kept, and the operator has yet to say what becomes of it.
func (r *restore) needsWord(g call.Group) bool {
	return r.Linked == "" && r.spared(g.Function) && !slices.Contains(r.progress.Unemptied, g.String())
}

// noteUnemptied records as many groups as leave the record small. The next run asks about any others.
func (r *restore) noteUnemptied(groups []call.Group) {
	r.progress.Unemptied = nil
	room := 8 << 10
	for _, g := range groups {
		if room -= len(g.String()); room >= 0 {
			r.progress.Unemptied = append(r.progress.Unemptied, g.String())
		}
	}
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
