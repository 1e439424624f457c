# A backup after a restore that had failed for some groups passed for a whole one

**Found by** an independent tester (a model), trying to break [the fix for a backup beside a restore](backup-during-restore-loses-items.md).

**How it showed.** An edge was out during `restore --overwrite`, so some groups failed. A backup then exited 0 and replaced the good file, with senders turned back and their receivers not. The restore was run again, as it had advised, and left 30 coins of 24.

**Cause.** Only a restore that was still importing made a backup partial.

**Fix.** A restore records whether another run may mend some of its failures, and backups are partial while that is so. Groups that its backup lacked don't count, or a cluster that was recovered from a partial backup could have no whole one for a day.

**Test.** `TestABackupIsPartialUntilARestoresFailuresAreMended` in `e2e`.

**Cost.** If such a restore isn't run again, backups are partial for a day.
