package invoke

import (
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// spareExcerpts bounds the memory that is kept for them: 4 MiB if each held the largest state.
const spareExcerpts = 64

// freeze gives a slot's values as they are now, until thaw. Only a call that won't have to queue may hold a copy.
func (iv *Invoker) freeze(job *Job, slot state.Slot) (_ state.Keys, thaw func()) {
	if job.Aside > 0 && job.StateBytes <= function.MostCopiedBytes {
		if excerpt := iv.takeExcerpt(); excerpt.Copy(slot.In(iv.Catalog.Disk), function.MostCopiedBytes) {
			return excerpt, func() { iv.keepExcerpt(excerpt) }
		}
	}
	snapshot := iv.Catalog.Disk.Snapshot()
	return slot.In(snapshot), snapshot.Close
}

func (iv *Invoker) takeExcerpt() (excerpt *state.Excerpt) {
	last := len(iv.excerpts) - 1
	if last < 0 {
		return new(state.Excerpt)
	}
	excerpt, iv.excerpts = iv.excerpts[last], iv.excerpts[:last]
	return excerpt
}

func (iv *Invoker) keepExcerpt(excerpt *state.Excerpt) {
	if len(iv.excerpts) < spareExcerpts {
		iv.excerpts = append(iv.excerpts, excerpt)
	}
}
