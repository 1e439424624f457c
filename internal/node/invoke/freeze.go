package invoke

import (
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// freeze gives a slot's values as they are now, until thaw. Only a call that won't have to queue may hold a copy, so few do at once.
func (iv *Invoker) freeze(job *Job, slot state.Slot) (_ state.Keys, thaw func()) {
	if job.Aside > 0 && job.StateBytes <= function.MostCopiedBytes {
		if excerpt := iv.excerpts.Take(); excerpt.Copy(slot.In(iv.Catalog.Disk), function.MostCopiedBytes) {
			return excerpt, func() { iv.excerpts.Put(excerpt) }
		}
	}
	snapshot := iv.Catalog.Disk.Snapshot()
	return slot.In(snapshot), snapshot.Close
}
