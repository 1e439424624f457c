# Beside one lost group, a restore made every function's backups partial

**Found by** an independent tester (a model), restoring a cluster in which one group had lost most of its disks.

**How it showed.** For a day after the restore, each backup named `FUNCTION/*` for all functions. A restore of such a backup left newer groups as they were.

**Cause.** [Every failure of a group had come to count](partial-backup-hides-mendable-restore.md). The lost group's first, that the backup lacked it, lasts. Its second, a hold without a quorum, looked as if another run might mend it.

**Fix.** The question is asked of each group, once, after the imports: could another run put it in place? Not if the backup failed to save it, and not if the nodes report it as lost for good, which covers a group that was lost after the backup.
A hold that fails to end afterwards leaves its group in place, so it doesn't count either. A function's failed deploy still does.

Each node names eight lost groups at most, so any more needed [another fix](many-lost-groups-spoil-backups-after-restore.md).

**Test.** `TestARestoreIsMendableOnlyIfAnotherRunCouldPutAGroupInPlace`.

**Cost.** One look at the cluster's status, in a restore that has failures.
