package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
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
func (c *Cluster) Restore(ctx context.Context, file io.ReadSeeker, overwrite bool) (Restored, error) {
	backup, err := readArchive(file, func(int, call.Group, []byte) error { return nil })
	if err != nil {
		return Restored{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Restored{}, err
	}
	if err := c.restoreCatalog(ctx, backup, overwrite); err != nil {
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
	r := &restore{Cluster: c, backup: backup, regionals: regionals, held: map[call.Group]bool{}, result: Restored{Summary: backup.summary}}
	if err := cmp.Or(r.run(ctx, file, overwrite), endKeeping()); err != nil {
		return Restored{}, fmt.Errorf("%w; the restore is unfinished, so run it again with --overwrite", err)
	}
	r.result.Failed = r.list()
	for _, f := range r.result.Failed {
		r.result.Groups -= int64(min(backup.groups[f.Group], 1))
	}
	return r.result, nil
}

// A restore lets no message go until every group is in, since an import would undo what a message had done.
type restore struct {
	*Cluster
	failures
	backup    *contents
	regionals int
	held      map[call.Group]bool
	result    Restored
}

func (r *restore) run(ctx context.Context, file io.Reader, overwrite bool) error {
	for _, f := range r.backup.summary.Failed {
		if err := r.note(ctx, f.Group, errors.New("the backup could not save it: "+f.Cause)); err != nil {
			return err
		}
	}
	var quiet time.Time
	if overwrite {
		if err := r.holdAll(ctx); err != nil {
			return err
		}
		if len(r.held) > 0 {
			quiet = time.Now().Add(call.DefaultTimeout) // by when no node is still sending a message of the old state
		}
		if err := r.emptyNewer(ctx); err != nil {
			return err
		}
	}
	if err := r.importAll(ctx, file); err != nil {
		return err
	}
	for time.Now().Before(quiet) && pause(ctx) {
	}
	// A group that failed stays held: its mail no longer agrees with its peers'.
	return r.holdEach(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(r.held)), r.has), 0)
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

// holdAll holds the messages of every group in the cluster. Until the last is held, a message may create another.
func (r *restore) holdAll(ctx context.Context) error {
	const maxLooks = 20
	functions, err := r.Functions(ctx)
	if err != nil {
		return err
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
				return err
			}
		}
		if err := r.holdEach(ctx, found, call.MaxHold); err != nil || len(found) == 0 {
			return err
		}
	}
	return nil // what is still being born is players' doing, and as if it came after the restore
}

// ours reports whether the backup has a group's function.
func (r *restore) ours(g call.Group) bool {
	return slices.ContainsFunc(r.backup.Functions, func(d client.Deployment) bool { return d.Name == g.Function })
}

// emptyNewer empties the groups that the backup knows nothing of. Deleting them would end their names too.
func (r *restore) emptyNewer(ctx context.Context) error {
	var newer, others []call.Group
	for g := range r.held {
		switch {
		case r.backup.groups[g] != 0, r.backup.deleted[g] != nil, r.has(g):
		case r.ours(g):
			newer = append(newer, g)
		default:
			others = append(others, g)
		}
	}
	involved, err := r.involved(ctx, others)
	if err != nil {
		return err
	}
	newer = append(newer, involved...)
	err = r.each(ctx, newer, func(ctx context.Context, a *client.Admin, g call.Group) error {
		info, err := a.Inspect(ctx, g.Function, g.Name)
		if err == nil {
			err = a.Import(ctx, g.Function, g.Name, (&archives.Archive{Function: g.Function, Level: info.Consistency, Exact: true}).Bytes())
		}
		return unlessGone(err)
	})
	r.result.Emptied, r.result.Kept = len(slices.DeleteFunc(newer, r.has)), len(others)-len(involved)
	return err
}

// involved gives those groups of other functions that a chain of messages links to the backup's. They may hold what it gives back.
func (r *restore) involved(ctx context.Context, others []call.Group) (found []call.Group, _ error) {
	var lock sync.Mutex
	peers, linked := map[call.Group][]call.Group{}, []call.Group{}
	err := r.each(ctx, others, func(ctx context.Context, a *client.Admin, g call.Group) error {
		state, err := a.Export(ctx, g.Function, g.Name)
		if err != nil {
			return unlessGone(err)
		}
		info, err := archives.Describe(state)
		lock.Lock()
		defer lock.Unlock()
		for peer := range info.Mail {
			if peers[peer] = append(peers[peer], g); r.ours(peer) {
				linked = append(linked, g)
			}
		}
		return err
	})
	seen := map[call.Group]bool{}
	for i := 0; i < len(linked); i++ {
		if g := linked[i]; !seen[g] {
			seen[g], found, linked = true, append(found, g), append(linked, peers[g]...)
		}
	}
	return found, err
}
