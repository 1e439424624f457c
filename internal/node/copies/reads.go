package copies

import (
	"slices"

	"tagalong/internal/node/invoke"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// Reads are a site's latest runs that its owner has not heard of. They make the group owe a migration that was current at the time,
// as it would have if the site had known of that. See journal/decisions/deploys/which-migration-is-owed.md.
type Reads = []invoke.Burst

const (
	burstGap = 1000 // milliseconds
	// Older bursts are forgotten. To join them would run a hook that came and went between two.
	mostBursts = 128
)

// noteRead stores the reads only in a cut, and ahead, so that one write covers the next ones too.
func (r *replica) noteRead(job *invoke.Job) {
	if r.keeper.invoker.Catalog.Version() < version.Third {
		return
	}
	now := job.Now.UnixMilli()
	if n := len(r.reads); n == 0 || now > r.reads[n-1].To+burstGap || job.Version != r.reads[n-1].Version {
		r.reads = append(r.reads[max(0, n+1-mostBursts):], invoke.Burst{From: now, To: now, Version: job.Version})
	} else {
		r.reads[n-1].To = max(r.reads[n-1].To, now)
	}
	if n := len(r.storedReads); (n == 0 || now > r.storedReads[n-1].To) && r.ownerOutOfReach() {
		r.storedReads = slices.Clone(r.reads)
		r.storedReads[len(r.reads)-1].To += burstGap
		r.store()
		r.keeper.DirtyLazily()
	}
}

// reported follows the owner's answer to a renewal that named reads. Those are named again until the copy shows what has come of them.
func (r *replica) reported(reads Reads) {
	iv := r.keeper.invoker
	if len(reads) == 0 || !slices.Equal(r.reads, reads) || iv.Catalog.Shown() > iv.Links.CatalogVersion() {
		return
	}
	if !iv.ReadWithout(r.group, &r.Header, reads) || state.MigrationPending(&r.Header, r) {
		r.reads, r.storedReads = r.reads[:0], nil
	}
}
