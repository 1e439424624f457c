# A restore had a group deleted whose life span had never begun

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A function got a life span. A group from before that was only read, and so stayed. After a restore it was deleted, one span later.

**Cause.** Every import began a life, since no archive said whether its group had one.

**Fix.** An archive now says so, and such an import begins none. Nor does the empty archive with which a restore clears a newer group.

**Test.** The simulator's story "groups whose life span has not begun are imported", which failed without the fix.

**Cost.** A flag in archives, from cluster version 7. An earlier archive lacks it, and [goes by its writer](restore-applies-shorter-life-span.md).
