package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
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
	r.progress.Mendable = r.result.Mendable
	return r.Do(ctx, func(a *client.Admin) error { return a.NoteRestoreProgress(ctx, r.progress) })
}

// anyMendable reports whether another run may put in place some group that this one has not.
// None could do so for one that the backup failed to save, or that will never answer.
func (r *restore) anyMendable(ctx context.Context) bool {
	unsaved := map[call.Group]bool{}
	for _, f := range r.backup.summary.Failed {
		unsaved[f.Group] = f.Group.Name != everyOther && r.backup.groups[f.Group] == 0 && r.backup.deleted[f.Group] == nil
	}
	groups := slices.DeleteFunc(r.mayMend(), func(g call.Group) bool { return unsaved[g] })
	if len(groups) == 0 {
		return false
	}
	health, _ := r.Health(ctx, nil) // without it, no group is known to be lost
	lost, more := health.stranded()
	groups = slices.DeleteFunc(groups, func(g call.Group) bool { return slices.Contains(lost, g.String()) })
	return len(groups) > 0 && (!more || !r.allLost(ctx, groups))
}

// allLost asks whether each group will never answer, until one may.
func (c *Cluster) allLost(ctx context.Context, groups []call.Group) bool {
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(groupsAtOnce)
	for _, g := range groups {
		asks.Go(func() error {
			return c.Do(ctx, func(a *client.Admin) error {
				if _, err := a.Inspect(ctx, g.Function, g.Name); err == nil || !strings.HasSuffix(err.Error(), service.NeverAnswers) {
					return cmp.Or(err, errors.New("it answers"))
				}
				return nil
			})
		})
	}
	return asks.Wait() == nil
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

// AdviceAfterFailures says what to do about the groups that a restore has failed for.
func AdviceAfterFailures(mendable bool) string {
	const endHolds = "check what they hold, and end the hold of each that answers with PUT /v1/groups/FUNCTION/GROUP/hold"
	if mendable {
		return "the functions stay closed to callers: mend the cause and run it again with --overwrite, or " + howToAbandon
	}
	return "another run would not put them in place: " + endHolds
}

// noteRestore leaves the cluster Healthy: no node is at fault.
func (h *Health) noteRestore() {
	const finish = "if it isn't running, finish it: tagalong restore FILE --overwrite"
	p, which := h.Restore, "the restore of the backup of "+h.Restore.Backup.Format(time.RFC3339)
	var closed string
	if len(p.Closed) > 0 {
		closed = "; closed to callers: " + strings.Join(p.Closed, ", ")
	}
	switch unfinished := which + " is unfinished, and holds groups' messages" + closed; {
	case p.Stage == schema.Releasing && p.Failed == 0:
		h.note(unfinished, finish+", which only ends its holds, and reopens its functions")
	case p.Stage == schema.Importing, p.Stage == schema.Releasing && closed != "":
		h.note(unfinished, finish+"; or "+howToAbandon+", though some groups may be turned back and others not")
	case closed != "" && !p.Mendable:
		h.note("a restore has begun, and has turned nothing back"+closed, finish+"; or "+howToAbandon)
	case p.Failed > 0:
		h.note(fmt.Sprintf("%s failed for %d groups, and may hold their messages for a day%s", which, p.Failed, closed), AdviceAfterFailures(p.Mendable))
	}
	for _, ahead := range groupsAhead(p) {
		h.note(ahead.What, ahead.Remedy)
	}
}
