# Two volumes that were put back excused the third voter

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** r2 and r3 were stopped for snapshots while r1 was out. Later both booted from those, with r1 out again, and a strict read missed an acknowledged write.

**Cause.** Each snapshot's shutdown record excused r1, and named the other as present. An attester that had restarted only had to await the hearing, at which nobody who knew better was in reach.

**Fix.** A node whose own start isn't whole takes only attesters that are still in the run of its roll call. Such a peer has not been put back. Any other also loses its age in the next shutdown record, or one more restart, now with a watermark, would have let it attest.

**Tests.** The story "two volumes of three go back to a clean stop, and no node in reach can tell", which catches a mutant of each half. The story in which two voters "stop cleanly, both before either starts" now keeps their memory: without it, it demanded this very bug.

The new rule hides five older mutants in their stories. Stories of trusted disks now catch two, and new ones, whose machines go back with their memory, catch three.

**Cost.** Beside an outage, a node that boots while its group's third voter restarts waits for the absent one, as after a power cut. One node at a time, or `--trust-disk`, avoids that.
