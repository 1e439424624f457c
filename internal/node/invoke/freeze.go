package invoke

import (
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// queuedExcerpts bounds the memory that calls hold while they wait for a worker: 4 MiB if each had the largest state.
const queuedExcerpts = 64

// freeze gives a slot's values as they are now, until thaw. A copy comes from the store's cache, which a snapshot's reads pass by.
func (iv *Invoker) freeze(job *Job, slot state.Slot) (_ state.Keys, thaw func()) {
	if (job.Aside > 0 || job.MayStepAside && iv.lent < queuedExcerpts) && job.StateBytes <= function.MostCopiedBytes {
		if excerpt := iv.excerpts.Take(); excerpt.Copy(slot.In(iv.Disk), function.MostCopiedBytes) {
			iv.lent++
			return excerpt, func() {
				iv.lent--
				iv.excerpts.Put(excerpt)
			}
		}
	}
	snapshot := iv.Disk.Snapshot()
	return slot.In(snapshot), snapshot.Close
}
