# An interrupted restore named no revived group

**Found by** an independent tester (a model), working on backups. No release had it: [reviving groups](ended-groups-block-restore-in-place.md) caused it.

**How it showed.** A restore revived an erased player, and got Ctrl-C. The run that finished it named nobody, so the operator had no sign that her data was back.

**Cause.** The names were only in the command's memory. It also dropped the name of a group whose import failed after its revival.

**Fix.** Each run asks the directory for the revived groups, and names those whose `Born` isn't the one in the backup. So does a run that only ends holds. A group that fails is named too, unless it is found still deleted.

**Test.** `TestEachRunOfARestoreNamesTheGroupsRevivedSinceItsBackup`, seen to fail. It repeats a whole restore, which leaves the next run as little to go by as an interrupted one.

**Not taken.** The record of a restore's progress is too small for the names, and can't know whether a report was printed.

**Cost.** One more export of each saved group that an earlier run has revived. One that can't be read is named, though it may have been revived before the backup.
