# A failure that no restore could mend made backups partial for a day

**Found by** an independent tester (a model), working on backups.

**How it showed.** A group was deleted after a backup, so `restore --overwrite` named it as failed. Every backup was then partial, for every function, and each rerun began the day anew.

**Cause.** [Backups are partial while a rerun may mend a failure](backup-after-failed-restore-doubles-items.md). Every failure counted as such, unless the backup lacked the group.

**Fix.** Each failure says whether it lasts. Those do of a group that is deleted or has another level, of a function whose level can't be turned back, and of a link that is in doubt.

**Test.** `TestAFailureThatNoRestoreCanMendLeavesBackupsWhole` in `e2e`.

**Cost.** One more request for each group that refuses its archive.
