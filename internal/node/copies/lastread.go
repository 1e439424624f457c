package copies

import (
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// LastRead is a site's latest run that its owner has not heard of. It makes the group owe a migration that had been deployed by then,
// as it would have if the site had known of that. See journal/decisions/deploys/which-migration-is-owed.md.
type LastRead struct {
	At      int64  // Unix milliseconds
	Version uint64 // of the function
}

// Code implements wire.Value.
func (l *LastRead) Code(c *wire.Coder) {
	wire.Int(c, &l.At)
	wire.Uint(c, &l.Version)
}

// storeReadEvery is in milliseconds.
const storeReadEvery = 1000

// noteRead stores the time only in a cut, and ahead, so that one write covers the next reads too.
func (r *replica) noteRead(job *invoke.Job) {
	if r.keeper.invoker.Catalog.Version() < version.Third {
		return
	}
	if r.lastRead = (LastRead{job.Now.UnixMilli(), job.Version}); r.lastRead.At > r.storedRead.At && r.ownerOutOfReach() {
		r.storedRead = LastRead{r.lastRead.At + storeReadEvery, job.Version}
		r.store()
		r.keeper.DirtyLazily()
	}
}

// reported follows the owner's answer to a renewal that named a read. That is named again until the copy shows what has come of it.
func (r *replica) reported(read LastRead) {
	iv := r.keeper.invoker
	if r.lastRead != read || read.At == 0 || iv.Catalog.Shown() > iv.Links.CatalogVersion() {
		return
	}
	if !iv.ReadWithout(r.group, &r.Header, read.At, read.Version) || state.MigrationPending(&r.Header, r) {
		r.lastRead, r.storedRead = LastRead{}, LastRead{}
	}
}
