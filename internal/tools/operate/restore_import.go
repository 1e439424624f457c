package operate

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

const (
	bytesAtOnce   = 12 << 20 // of single imports: the smallest node has 16 MiB for requests
	largestInBulk = 64 << 10
)

// importer puts a backup's groups in place: the small ones in bulk, and the rest singly.
type importer struct {
	*restore
	start       func(call.Group, step)
	room        *semaphore.Weighted
	quiet, busy *batches // the busy have letters, timers or a life span, and are held first
	receipts    map[call.Group]func() archives.Receipts
	gone        map[call.Group]archives.Receipts // of the receivers that have been deleted since the backup
}

func (r *restore) importAll(ctx context.Context) error {
	gone, err := r.goneReceivers(ctx)
	if err != nil {
		return err
	}
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		im := &importer{restore: r, start: start, gone: gone, room: semaphore.NewWeighted(bytesAtOnce), receipts: map[call.Group]func() archives.Receipts{}}
		im.quiet, im.busy = im.imports(ctx, 0), im.imports(ctx, call.MaxHold)
		err := r.eachSaved(func(g call.Group, state []byte) error { return im.put(ctx, g, state) })
		for g, state := range r.backup.deleted {
			if err == nil {
				err = im.putDeleted(ctx, g, state)
			}
		}
		return cmp.Or(im.quiet.finish(), im.busy.finish(), err)
	})
}

func (im *importer) imports(ctx context.Context, hold time.Duration) *batches {
	return im.inBulk(ctx, bulkJob{
		request: func(a *client.Admin, ctx context.Context, items []client.BulkItem) ([]client.BulkItem, error) {
			return a.BulkImport(ctx, items, hold)
		},
		single: func(item client.BulkItem) { im.singly(item, replace(item.Archive, hold > 0)) },
	})
}

func (im *importer) put(ctx context.Context, g call.Group, state []byte) error {
	archive, err := im.prepare(g, state)
	if err != nil {
		return im.note(ctx, g, err)
	}
	im.noteUnsure(archive.Doubt(g, im.gone, time.Now().UnixMilli()))
	item, way := client.BulkItem{Group: g, Archive: archive.Bytes()}, im.quiet
	if (archive.Info().Busy || mayEnd(im.backup.Functions, g)) && !im.held[g] {
		im.held[g], way = true, im.busy
	}
	if kept := im.keptReceivers(ctx, archive); len(kept) > 0 {
		im.singly(item, im.replaceBeside(kept, item.Archive, way == im.busy))
		return ctx.Err()
	}
	if len(item.Archive) > largestInBulk {
		way.single(item)
		return ctx.Err()
	}
	return way.add(item)
}

func (im *importer) putDeleted(ctx context.Context, g call.Group, state []byte) error {
	remains, err := im.prepare(g, state)
	if err != nil {
		return im.note(ctx, g, err)
	}
	item := client.BulkItem{Group: g, Archive: remains.Bytes()}
	im.singly(item, bury(item.Archive))
	return ctx.Err()
}

func (im *importer) singly(item client.BulkItem, take step) {
	weight := min(int64(len(item.Archive)), bytesAtOnce)
	im.start(item.Group, func(ctx context.Context, a *client.Admin, g call.Group) error {
		if err := im.room.Acquire(ctx, weight); err != nil {
			return err
		}
		defer im.room.Release(weight)
		err := whenThereIsRoom(ctx, func() error { return take(ctx, a, g) })
		if code := client.CodeOf(err); code != client.NotFound && code != client.Conflict { // a deleted group refuses an import with one, and its creation with the other
			return err
		}
		if remains, _ := im.remains(ctx, g); remains != nil {
			return im.leaveDeleted(item, remains)
		}
		if canNeverTake(ctx, a, item) {
			return beyondMending{err}
		}
		return err
	})
}

// leaveDeleted notes a group that has been deleted since the backup. It fails if the plan would have refused that.
func (im *importer) leaveDeleted(item client.BulkItem, remains *archives.Archive) error {
	im.resultLock.Lock()
	im.result.Deleted = append(im.result.Deleted, item.Group)
	im.resultLock.Unlock()
	if im.SkipEnded || im.backup.groups[item.Group] == 0 {
		return nil
	}
	saved, err := archives.Parse(item.Archive)
	switch {
	case err != nil || !im.mortal[item.Function] && len(saved.Owes(remains)) == 0:
		return err
	case im.Revive:
		return errEnded
	}
	return beyondMending{errEnded}
}

func (im *importer) noteUnsure(messages int) {
	im.resultLock.Lock()
	defer im.resultLock.Unlock()
	im.result.MayHaveRun += messages
}

// canNeverTake reports whether a group that has refused its archive can't be created, or has another level.
func canNeverTake(ctx context.Context, a *client.Admin, item client.BulkItem) bool {
	group, err := a.Inspect(ctx, item.Function, item.Name)
	if err != nil {
		return client.CodeOf(err) == client.NotFound
	}
	archive, err := archives.Describe(item.Archive)
	return err == nil && archive.Level != group.Consistency
}

// prepare makes a saved group's archive fit for a restore.
func (r *restore) prepare(g call.Group, state []byte) (*archives.Archive, error) {
	if r.undeployed[g.Function] != nil {
		return nil, errUndeployed
	}
	if r.unclosed[g] {
		return nil, errUnclosed
	}
	archive, err := archives.Parse(state)
	if err != nil {
		return nil, err
	}
	var hooks Hooks
	if r.backup.mayMigrateAgain(g, archive) {
		hooks = r.Hooks
	}
	if archive.NamesNoWriter() {
		hooks.nameWriter(archive, versionsOf(r.backup.Functions, g.Function))
	}
	if sample, stands := r.standIns[g.Function]; stands && archive.WriterVersion == 1 {
		archive.Writer = sample
	}
	return r.exact(g, archive), nil
}

// exact has an archive replace all of a group. If that drops traces, the group says so to the next restore.
func (r *restore) exact(g call.Group, archive *archives.Archive) *archives.Archive {
	if archive.Function, archive.Exact = g.Function, true; r.dropsTraces {
		archive.MarkForgotten()
	}
	return archive
}

// replace imports a group, after a hold if need be.
func replace(archive []byte, hold bool) step {
	return func(ctx context.Context, a *client.Admin, g call.Group) error {
		if hold {
			parsed, err := archives.Parse(archive)
			if err != nil {
				return err
			}
			if err := a.Create(ctx, g.Function, g.Name, parsed.Level); err != nil {
				return err
			}
			if err := a.HoldMessages(ctx, g.Function, g.Name, call.MaxHold); err != nil {
				return err
			}
		}
		return a.Import(ctx, g.Function, g.Name, archive)
	}
}

// bury restores a group as deleted. A new one of its name would be sent its letters again, and have its own taken for repeats.
func bury(remains []byte) step {
	return func(ctx context.Context, a *client.Admin, g call.Group) error {
		if err := unlessGone(a.Import(ctx, g.Function, g.Name, remains)); err != nil {
			return err
		}
		return a.Delete(ctx, g.Function, g.Name)
	}
}
