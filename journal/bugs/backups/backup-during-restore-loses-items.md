# A backup beside a restore passed for a whole one

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** A backup ran while a restore was paused or interrupted. It exited 0 and replaced the earlier file, though some groups were turned back and others not. Of 2,000 pairs, about 300 had lost their coin.

**Cause.** A backup knew nothing of restores. Its brief holds also replaced a restore's long ones, so it could let messages go in the middle of that.

**Fix.** A backup reads [the restore's record](late-interrupted-restore-empties-live-function.md) before and after. If a restore was importing, or has gone on since, the backup is partial. It isn't refused, since an operator may want a copy before finishing that restore. A restore's hold is marked, and only a restore shortens it.

**Tests.** `TestABackupThatOverlapsARestoreIsPartial` in `e2e`, and the story "a backup's short hold comes amid a restore's".

**Cost.** After a restore that is given up, backups are partial for a day.
