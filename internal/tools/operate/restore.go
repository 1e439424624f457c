package operate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Restored says what a restore has done. Groups counts only those that are in place.
type Restored struct {
	Summary
	Emptied int `json:"emptied"` // groups that are newer than the backup
	Kept    int `json:"kept"`    // groups of other functions, which have had nothing to do with the backup's
	// Revived are the backup's groups that had ended or been deleted since, and are back, by this run or an earlier one.
	Revived []call.Group `json:"revived,omitempty"`
	// Deleted are those that stay deleted.
	Deleted []call.Group `json:"deleted,omitempty"`
	// EndedAgain are groups with a life span that an earlier restore had revived, and that this backup lacks.
	EndedAgain []call.Group `json:"ended_again,omitempty"`
	// MayHaveRun counts the backup's messages that a kept or deleted group may have taken since. Their senders keep them as failed.
	MayHaveRun int `json:"may_have_run,omitempty"`
	// KeptLogin says that the cluster's login service or origins differ from the backup's, and have stayed.
	KeptLogin bool `json:"kept_login,omitempty"`
	// Mendable says that another run may put in place some of the groups that failed. The functions then stay closed.
	Mendable bool `json:"mendable,omitempty"`
	// WrittenLate are groups that saved writes after their function was closed, since their owners were out of reach. Those are undone too.
	WrittenLate []call.Group `json:"written_late,omitempty"`
	// Unlisted are functions of which a newborn group may be on nodes that are out of reach. It is left as it is.
	Unlisted []Failure `json:"unlisted,omitempty"`
	// OnlyReleased says that an interrupted restore had put every group in place, so this one only ended its holds.
	OnlyReleased bool `json:"only_released,omitempty"`
	// MayMigrateAgain are groups from the first release that will be migrated, and may have been before.
	MayMigrateAgain []call.Group `json:"may_migrate_again,omitempty"`
}

// RestoreOptions are the operator's answers.
type RestoreOptions struct {
	Overwrite bool // or else a cluster that has groups of the backup's functions is refused
	// With neither of these, a restore is refused if groups of the backup have ended that it would need to bring back.
	Revive, SkipEnded bool
	Hooks             Hooks
	Linked            Linked
}

// Restore puts a backup into the cluster, whatever its nodes. It checks the whole file before it changes anything.
// The result names any group that failed.
func (c *Cluster) Restore(ctx context.Context, file io.ReadSeeker, options RestoreOptions) (Restored, error) {
	backup, inDoubt, err := check(file)
	if err != nil {
		return Restored{}, err
	}
	if err := options.Hooks.checkForRestore(inDoubt); err != nil {
		return Restored{}, err
	}
	r := &restore{
		failures: failures{cluster: c},
		Cluster:  c, RestoreOptions: options, name: rand.Text(), file: file, backup: backup,
		held: map[call.Group]bool{}, emptied: map[call.Group]bool{}, undeployed: map[string]error{}, mortal: map[string]bool{},
		revived: map[call.Group]bool{}, unclosed: map[call.Group]bool{}, unlisted: map[string]string{}, gone: map[call.Group]bool{},
		result: Restored{Summary: backup.summary},
	}
	if !options.Hooks.None {
		r.result.MayMigrateAgain = inDoubt
	}
	if err := r.plan(ctx, true); err != nil {
		return Restored{}, err
	}
	if err := r.run(ctx); err != nil {
		return Restored{}, r.explain(err)
	}
	r.result.Failed, r.result.Unlisted = r.list(), r.unlistedFunctions()
	r.result.WrittenLate = slices.DeleteFunc(r.result.WrittenLate, func(g call.Group) bool { return r.has(g) || !r.ours(g) && !r.emptied[g] })
	slices.SortFunc(r.result.WrittenLate, byName)
	r.result.WrittenLate = slices.Compact(r.result.WrittenLate)
	for _, f := range r.result.Failed {
		r.result.Groups -= int64(min(backup.groups[f.Group], 1))
	}
	for _, g := range r.result.Deleted {
		delete(r.revived, g)
	}
	r.result.Revived = slices.SortedFunc(maps.Keys(r.revived), byName) // with those that failed, which may be back all the same
	r.result.Deleted = slices.DeleteFunc(r.result.Deleted, r.has)
	slices.SortFunc(r.result.Deleted, byName)
	r.result.Groups -= int64(len(r.result.Deleted))
	return r.result, nil
}

// explain says what is left of a run that has failed.
func (r *restore) explain(err error) error {
	switch {
	case r.backedOut:
		return fmt.Errorf("%w; its functions are open again, and `tagalong endpoints release` lets their HTTP requests go", err)
	case client.CodeOf(err) == client.Conflict && !errors.Is(err, ErrUnknownOutcome):
		return fmt.Errorf("%w; this restore has stopped, and the later one takes its place", err)
	}
	return fmt.Errorf("%w; the restore is unfinished, and its functions may be closed to callers: run it again with --overwrite, or %s", err, howToAbandon)
}

func byName(a, b call.Group) int { return cmp.Compare(a.String(), b.String()) }

// check reads all of a backup, and names the groups that may have been migrated already.
func check(file io.Reader) (_ *contents, inDoubt []call.Group, _ error) {
	doubtful := map[call.Group]bool{}
	backup, err := readArchive(file, func(backup *contents, _ int, g call.Group, state []byte) error {
		delete(doubtful, g)
		archive, err := archives.Parse(state)
		if err != nil { // a deleted group's entry is empty, and any other fails at its import
			return nil
		}
		if backup.mayMigrateAgain(g, archive) {
			doubtful[g] = true
		}
		for _, to := range archive.Receivers() {
			backup.receivers[to] = true
		}
		if archive.Postponed {
			backup.postponed[g.Function] = true
		}
		if archive.Ahead {
			backup.ahead[g.Function] = max(backup.ahead[g.Function], archive.WriterVersion)
		}
		return nil
	})
	return backup, slices.SortedFunc(maps.Keys(doubtful), byName), err
}

// A restore closes its functions to callers from its first step to its last, and turns nothing back before every group has heard of that.
// It lets no message go until every group is in, since an import would undo what a message had done.
// It raises a barrier between its stages, which fences off all that is in flight: calls, messages, and its own requests that it gave up on.
type restore struct {
	*Cluster
	failures
	RestoreOptions
	name       string
	barriers   int  // that it has raised
	backedOut  bool // it has reopened its functions with nothing turned back
	file       io.ReadSeeker
	backup     *contents
	regionals  int
	progress   client.RestoreProgress // the cluster's, and then this restore's
	held       map[call.Group]bool
	emptied    map[call.Group]bool      // or it has tried to
	undeployed map[string]error         // functions that can't be turned back
	mortal     map[string]bool          // functions whose groups may end, and mustn't be left out unasked
	unclosed   map[call.Group]bool      // its hold has failed, so it may go on taking writes
	gone       map[call.Group]bool      // it was listed as living, and its hold found it deleted
	unlisted   map[string]string        // functions whose last list may lack a group, and why
	revived    map[call.Group]bool      // since the backup, or it has tried to
	standIns   map[string]function.Code // samples that hold the place of a function's first version
	// dropsTraces says that a group which has forgotten its peers may be linked and is not emptied, so the counts that an import drops are needed.
	dropsTraces bool
	resultLock  sync.Mutex // during the imports
	result      Restored
}

// plan says why the restore can't begin. It changes nothing, but for brief holds.
func (r *restore) plan(ctx context.Context, mayWait bool) (err error) {
	if err = r.readProgress(ctx); err != nil {
		return err
	}
	if r.onlyHoldsAreLeft() && !r.Overwrite {
		return errors.New("this backup's restore was interrupted with every group in place: give --overwrite, which then only ends its holds")
	}
	if err := r.checkClosable(ctx); err != nil {
		return err
	}
	deploys, err := r.planDeploys(ctx, r.Overwrite)
	if err != nil {
		return err
	}
	if r.regionals, err = r.countRegionals(ctx); err != nil {
		return err
	}
	if err := r.askAboutUnfinished(ctx); err != nil {
		return err
	}
	if r.onlyHoldsAreLeft() {
		return nil
	}
	if err := r.askOperator(ctx); err != nil || !mayWait {
		return err
	}
	if waited, err := r.prepareBounds(ctx, deploys); !waited {
		return err
	}
	if now, err := r.restoreProgress(ctx); err != nil {
		return err
	} else if now.Barrier != r.progress.Barrier {
		return fmt.Errorf("another restore has run while this one waited, so %w, and has restored nothing", errOvertaken)
	}
	return r.plan(ctx, false) // the wait may have been an hour
}

// eachSaved reads the file again, and visits the entry that counts of each group.
func (r *restore) eachSaved(visit func(g call.Group, state []byte) error) error {
	if _, err := r.file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := readArchive(r.file, func(_ *contents, entry int, g call.Group, state []byte) error {
		if r.backup.groups[g] != entry {
			return nil
		}
		return visit(g, state)
	})
	return err
}

// look gives a restore for a plan's reads, whose failures don't count.
func (r *restore) look() *restore {
	return &restore{Cluster: r.Cluster, failures: failures{cluster: r.Cluster}, backup: r.backup, regionals: r.regionals}
}

func (r *restore) run(ctx context.Context) error {
	ctx, err := r.raiseBarrier(ctx)
	if err != nil {
		return err
	}
	if now, err := r.restoreProgress(ctx); err != nil {
		return err
	} else if now.Barrier != r.progress.Barrier || r.progress.Stage != "" { // an earlier restore may have gone on until the barrier, but what had lapsed stays so
		r.progress = now
	}
	if err := r.askAboutUnfinished(ctx); err != nil {
		return err
	}
	if r.onlyHoldsAreLeft() { // so messages have run, which another import would undo
		r.result.OnlyReleased = true
		if _, err := r.findRevived(ctx); err != nil {
			return err
		}
		groups, err := r.allGroups(ctx)
		if err != nil {
			return err
		}
		return r.release(ctx, groups)
	}
	// Under no barrier, since the renewals outlast each step.
	endKeeping, err := r.keepCounts(schema.WithBarrier(ctx, 0))
	if err != nil {
		return err
	}
	if err := cmp.Or(r.putBack(ctx), endKeeping()); err != nil {
		return err
	}
	r.reviseAhead()
	r.result.Mendable = r.anyMendable(ctx) // a hold that then fails to end leaves its group in place
	if ctx, err = r.raiseBarrier(ctx); err != nil {
		return err
	}
	// A group that failed stays held: its mail no longer agrees with its peers'.
	return r.release(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(r.held)), r.has))
}

func (r *restore) putBack(ctx context.Context) error {
	for _, f := range r.backup.summary.Failed {
		r.add(f.Group, beyondMending{errors.New("the backup could not save it: " + f.Cause)})
	}
	ctx, deploys, err := r.closeGroups(ctx)
	if err != nil {
		return err
	}
	if err := r.noteLeavingCode(ctx); err != nil {
		return err
	}
	if err := r.restoreCatalog(ctx, deploys); err != nil {
		return err
	}
	if r.Overwrite {
		ended, err := r.findRevived(ctx)
		if err != nil {
			return err
		}
		if err := r.emptyNewer(ctx, ended); err != nil {
			return err
		}
	}
	if r.Revive {
		if err := r.reviveEnded(ctx); err != nil {
			return err
		}
	}
	return r.importAll(ctx)
}

// release ends the holds, and reopens the functions unless another run is called for: that would erase what players had written meanwhile.
func (r *restore) release(ctx context.Context, groups []call.Group) (err error) {
	if err := r.noteProgress(ctx, schema.Releasing); err != nil {
		return err
	}
	if err := r.holdEach(ctx, groups, 0); err != nil {
		return err
	}
	if !r.result.Mendable {
		if ctx, err = r.reopen(ctx); err != nil {
			return err
		}
	}
	// Holds that failed to end get one more run to themselves. No more, or a lost group would block every restore of this backup.
	if r.progress.Failed == 0 && len(r.list()) > 0 && !r.result.OnlyReleased {
		return nil
	}
	return r.noteProgress(ctx, schema.Restored)
}

type step func(context.Context, *client.Admin, call.Group) error

// batch takes steps on many groups at once.
func (r *restore) batch(ctx context.Context, list func(ctx context.Context, start func(call.Group, step)) error) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(groupsAtOnce)
	err := list(ctx, func(g call.Group, take step) {
		steps.Go(func() error { return r.note(ctx, g, r.Do(ctx, func(a *client.Admin) error { return take(ctx, a, g) })) })
	})
	return cmp.Or(steps.Wait(), err)
}

func (r *restore) each(ctx context.Context, groups []call.Group, take step) error {
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		for i := 0; i < len(groups) && ctx.Err() == nil; i++ {
			start(groups[i], take)
		}
		return ctx.Err()
	})
}

// inBulk is newBatches for a job that has no results.
func (r *restore) inBulk(ctx context.Context, job bulkJob) *batches {
	job.begin = func() func(client.BulkItem) error {
		return func(item client.BulkItem) error { return r.note(ctx, item.Group, nil) }
	}
	return r.newBatches(ctx, r.regionals, job)
}

// holdEach holds the groups' messages for a time, or releases them.
func (r *restore) holdEach(ctx context.Context, groups []call.Group, d time.Duration) error {
	return r.holdInBulk(ctx, groups, holdFor(d), func(ctx context.Context, a *client.Admin, g call.Group) error {
		return unlessGone(a.HoldMessages(ctx, g.Function, g.Name, d))
	})
}

type bulkRequest = func(*client.Admin, context.Context, []client.BulkItem) ([]client.BulkItem, error)

func holdFor(d time.Duration) bulkRequest {
	return func(a *client.Admin, ctx context.Context, items []client.BulkItem) ([]client.BulkItem, error) {
		return a.BulkHold(ctx, items, d)
	}
}

// holdInBulk takes a step for each group that its batch fails to hold.
func (r *restore) holdInBulk(ctx context.Context, groups []call.Group, hold bulkRequest, singly step) error {
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		holds := r.inBulk(ctx, bulkJob{request: hold, single: func(item client.BulkItem) { start(item.Group, singly) }})
		for i := 0; i < len(groups) && holds.add(client.BulkItem{Group: groups[i]}) == nil; i++ {
		}
		return holds.finish()
	})
}

func unlessGone(err error) error {
	if client.CodeOf(err) == client.NotFound {
		return nil
	}
	return err
}
