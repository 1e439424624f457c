package operate

import (
	"context"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// keeps reports whether a group is in the cluster, and the restore will leave it as it is. The imports must be next.
func (r *restore) keeps(g call.Group) bool {
	replaced := r.undeployed[g.Function] == nil && !r.unclosed[g] && (r.backup.groups[g] != 0 || r.backup.deleted[g] != nil)
	return r.held[g] && !replaced && !r.emptied[g]
}

// keptReceivers gives a way to read the receipts of each kept group that an archive's letters wait for. Each is read once.
func (im *importer) keptReceivers(ctx context.Context, archive *archives.Archive) map[call.Group]func() archives.Receipts {
	kept := map[call.Group]func() archives.Receipts{}
	for _, to := range archive.Receivers() {
		if !im.keeps(to) {
			continue
		}
		if im.receipts[to] == nil {
			im.receipts[to] = sync.OnceValue(func() archives.Receipts {
				if receiver, err := im.present(ctx, to); err == nil {
					return receiver.Receipts()
				}
				return archives.UnknownReceipts
			})
		}
		kept[to] = im.receipts[to]
	}
	return kept
}

// present gives a group as it stands, which is empty if there is none.
func (r *restore) present(ctx context.Context, g call.Group) (*archives.Archive, error) {
	state, _, err := r.export(ctx, g, 0)
	if err != nil || state == nil {
		return new(archives.Archive), err
	}
	return archives.Parse(state)
}

// replaceBeside is replace for a group whose letters may since have run at receivers that are kept.
func (im *importer) replaceBeside(kept map[call.Group]func() archives.Receipts, saved []byte, hold bool) step {
	var reconciled []byte // once only: an attempt that seems to fail may have replaced the group
	var unsure int
	return func(ctx context.Context, a *client.Admin, g call.Group) error {
		if reconciled == nil {
			archive, err := archives.Parse(saved)
			if err != nil {
				return err
			}
			present, err := im.present(ctx, g)
			if err != nil {
				return err
			}
			receipts := map[call.Group]archives.Receipts{}
			for to, read := range kept {
				receipts[to] = read()
			}
			unsure = archive.Reconcile(g, present, receipts, time.Now().UnixMilli())
			reconciled = archive.Bytes()
		}
		err := replace(reconciled, hold)(ctx, a, g)
		if err == nil {
			im.noteUnsure(unsure)
		}
		return err
	}
}
