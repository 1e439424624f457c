package operate

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tagalong/client"
	"tagalong/internal/api/schema"
)

// A restore turns the code back first. Until it has replaced a group, that may be ahead: it has had a migration which the code lacks.

// noteLeavingCode begins the imports' stage, and records the versions that the groups have until then.
func (r *restore) noteLeavingCode(ctx context.Context) error {
	present, err := r.Functions(ctx)
	if err != nil {
		return err
	}
	ahead := map[string]uint64{}
	for _, f := range Latest(present) {
		if len(versionsOf(r.backup.Functions, f.Name)) > 0 {
			ahead[f.Name] = f.Version
		}
	}
	maps.Copy(ahead, r.progress.Ahead) // an earlier run has turned those back already
	r.progress.Ahead = ahead
	return r.noteProgress(ctx, schema.Importing)
}

// reviseAhead follows the imports. Where none has failed, only the groups that were ahead at the backup are so now.
func (r *restore) reviseAhead() {
	failed := map[string]bool{}
	for _, f := range r.list() {
		failed[f.Group.Function] = true
	}
	for _, f := range r.backup.Functions {
		if !failed[f.Name] {
			delete(r.progress.Ahead, f.Name)
		}
	}
	maps.Copy(r.progress.Ahead, r.backup.ahead)
}

// GroupsAhead says which functions may have groups that refuse calls since the latest restore, and what to do.
func (c *Cluster) GroupsAhead(ctx context.Context) ([]Problem, error) {
	progress, err := c.restoreProgress(ctx)
	return groupsAhead(progress), err
}

func groupsAhead(p client.RestoreProgress) (problems []Problem) {
	if len(p.Closed) > 0 { // the restore may yet replace them
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(p.Ahead)) {
		problems = append(problems, Problem{
			What:   fmt.Sprintf("a restore has turned the code of %s back across a migration, and groups that have had that refuse calls", name),
			Remedy: fmt.Sprintf("restore a backup from before it, or bring the code back, which migrates the other groups too: tagalong rollback %s %d", name, p.Ahead[name]),
		})
	}
	return problems
}
