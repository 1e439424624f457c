# A second restore left an ended group alive and empty

**Found by** an independent tester (a model), working on backups. No release had it: [reviving groups](ended-groups-block-restore-in-place.md) caused it.

**How it showed.** A voucher was claimed, saved, and ended. A restore of that backup revived it. After a restore of a later backup, from after its end, it paid again.

**Cause.** A backup has no trace of a deleted group that had no messages. The second restore took the revived group for a newer one, and emptied it.

**Fix.** The directory lists the groups that are past their first generation. A restore deletes those that have a life span and that its backup lacks, and names them. It needs no date: whether the group ended before the backup or was born after it, it would be gone had nothing revived it.

Two kinds are still emptied, since a backup from after their end would have them as deleted: one that a saved message waits for, and one with no life span, which is revived only for its messages.

**Test.** `TestARestoreEndsARevivedGroupThatItsBackupLacks`, seen to fail.

**Not taken.** Listing every deleted name in the backup would do nothing for the backups that exist, nor for minted names that the directory has forgotten.

**Cost.** One more list of each function in a restore with `--overwrite`, and a directory method, at cluster version 7.
