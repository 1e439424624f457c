# A restore ran a hook that had been withdrawn long before the backup

**Found by** an independent tester (a model), working on the operator's tools. No release had it.

**How it showed.** A group skipped a bad hook. It was saved while a later, good one was postponed. After the restore it got both.

**Cause.** An archive said that a migration was postponed, but not which, so the group owed all since its last write.

**Fix.** An archive names the first that is owed. That counts wherever its writer has the same number, as after a restore. In another cluster the import asks, and names each dropped hook.

**Test.** The story "a group that has skipped a bad hook is saved while a good one is postponed", which failed without the fix.

**Cost.** A field in archives, at cluster version 7.
