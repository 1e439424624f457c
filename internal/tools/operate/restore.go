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
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// Restored says what a restore has done. Groups counts only those that are in place.
type Restored struct {
	Summary
	Emptied int `json:"emptied"` // groups that are newer than the backup
	Kept    int `json:"kept"`    // groups of other functions, which have had nothing to do with the backup's
	// MayMigrateAgain are groups from the first release that will be migrated, and may have been before.
	MayMigrateAgain []call.Group `json:"may_migrate_again,omitempty"`
}

// Restore puts a backup into the cluster, whatever its nodes. It checks the whole file before it changes anything.
// Unless overwrite is set, it refuses a cluster that has groups of the backup's functions. The result names any group that failed.
func (c *Cluster) Restore(ctx context.Context, file io.ReadSeeker, overwrite bool, unsure Unsure) (Restored, error) {
	backup, inDoubt, err := check(file)
	if err != nil {
		return Restored{}, err
	}
	if len(inDoubt) > 0 && unsure == Unasked {
		return Restored{}, &UnsureError{inDoubt}
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Restored{}, err
	}
	deploys, err := c.planDeploys(ctx, backup, overwrite)
	if err != nil {
		return Restored{}, err
	}
	regionals, err := c.countRegionals(ctx)
	if err != nil {
		return Restored{}, err
	}
	endKeeping, err := c.keepCounts(ctx)
	if err != nil {
		return Restored{}, err
	}
	r := &restore{
		failures: failures{cluster: c},
		Cluster:  c, name: rand.Text(), backup: backup, regionals: regionals, unsure: unsure,
		held: map[call.Group]bool{}, undeployed: map[string]error{}, result: Restored{Summary: backup.summary},
	}
	if unsure == Migrate {
		r.result.MayMigrateAgain = inDoubt
	}
	if err := cmp.Or(r.run(ctx, file, deploys, overwrite), endKeeping()); errors.Is(err, errHoldsLeft) {
		return Restored{}, fmt.Errorf("%w; running it again with --overwrite would empty any other function's group whose messages have run since", err)
	} else if err != nil {
		return Restored{}, fmt.Errorf("%w; the restore is unfinished, so run it again with --overwrite", err)
	}
	r.result.Failed = r.list()
	for _, f := range r.result.Failed {
		r.result.Groups -= int64(min(backup.groups[f.Group], 1))
	}
	return r.result, nil
}

// check reads all of a backup, and names the groups that may have been migrated already.
func check(file io.Reader) (_ *contents, inDoubt []call.Group, _ error) {
	doubtful := map[call.Group]bool{}
	backup, err := readArchive(file, func(backup *contents, _ int, g call.Group, state []byte) error {
		if archive, err := archives.Parse(state); err == nil && backup.mayMigrateAgain(g, archive) {
			doubtful[g] = true
		} else {
			delete(doubtful, g)
		}
		return nil
	})
	return backup, slices.SortedFunc(maps.Keys(doubtful), func(a, b call.Group) int { return cmp.Compare(a.String(), b.String()) }), err
}

// A restore lets no message go until every group is in, since an import would undo what a message had done.
// It raises a barrier between its stages, which fences off all that is in flight: calls, messages, and its own requests that it gave up on.
type restore struct {
	*Cluster
	failures
	name       string
	barriers   int // that it has raised
	backup     *contents
	regionals  int
	unsure     Unsure
	held       map[call.Group]bool
	undeployed map[string]error // functions that can't be turned back
	// dropsTraces says that a group which has forgotten its peers may be linked and is not emptied, so the counts that an import drops are needed.
	dropsTraces bool
	result      Restored
}

func (r *restore) run(ctx context.Context, file io.Reader, deploys []client.Deployment, overwrite bool) error {
	for _, f := range r.backup.summary.Failed {
		r.add(f.Group, errors.New("the backup could not save it: "+f.Cause))
	}
	ctx, err := r.raiseBarrier(ctx)
	if err != nil {
		return err
	}
	// Other functions' groups too, and before the deploys: their messages may be waiting for the backup's functions.
	if ctx, err = r.holdAll(ctx); err != nil {
		return err
	}
	if err := r.restoreCatalog(ctx, deploys); err != nil {
		return err
	}
	if overwrite {
		if err := r.emptyNewer(ctx); err != nil {
			return err
		}
	}
	if err := r.importAll(ctx, file); err != nil {
		return err
	}
	if ctx, err = r.raiseBarrier(ctx); err != nil {
		return err
	}
	// A group that failed stays held: its mail no longer agrees with its peers'.
	if err := r.holdEach(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(r.held)), r.has), 0); err != nil {
		return fmt.Errorf("%w; %w", err, errHoldsLeft)
	}
	return nil
}

var errHoldsLeft = errors.New("the restore is unfinished only in that some groups' messages may be held for a day")

// raiseBarrier gives the context of the next stage.
func (r *restore) raiseBarrier(ctx context.Context) (context.Context, error) {
	r.barriers++
	return Get(ctx, r.Cluster, func(a *client.Admin) (context.Context, error) { return a.RaiseBarrier(ctx, r.name, r.barriers) })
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
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		holds := r.inBulk(ctx, bulkJob{
			request: func(a *client.Admin, ctx context.Context, items []client.BulkItem) ([]client.BulkItem, error) {
				return a.BulkHold(ctx, items, d)
			},
			single: func(item client.BulkItem) {
				start(item.Group, func(ctx context.Context, a *client.Admin, g call.Group) error {
					return unlessGone(a.HoldMessages(ctx, g.Function, g.Name, d))
				})
			},
		})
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

// holdAll holds the messages of every group in the cluster, and gives the context of the next stage.
// A message that left before its sender was held may create another group. One that does so after the last look meets the barrier.
func (r *restore) holdAll(ctx context.Context) (context.Context, error) {
	const maxLooks = 20
	functions, err := r.Functions(ctx)
	if err != nil {
		return nil, err
	}
	for range maxLooks {
		var found []call.Group
		for _, f := range Latest(functions) {
			err := r.Groups(ctx, f.Name, func(name string) error {
				if g := (call.Group{Function: f.Name, Name: name}); !r.held[g] {
					r.held[g], found = true, append(found, g)
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
		if len(found) == 0 {
			break
		}
		if err := r.holdEach(ctx, found, call.MaxHold); err != nil {
			return nil, err
		}
		if ctx, err = r.raiseBarrier(ctx); err != nil {
			return nil, err
		}
	}
	return ctx, nil // what is still being born is players' doing, and as if it came after the restore
}
