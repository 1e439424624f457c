# A restore that was slow to close went on without the groups that ended meanwhile

**Found by** an independent tester (a model), working on backups.

**How it showed.** Over a minute passed between a restore's look for ended groups and its holds. It turned the rest back without those that had ended, and reopened the game.

**Cause.** The look held groups for one minute, ignored its own failures, and was not repeated.

**Fix.** [No group ends while its function is closed](groups-end-while-restore-is-closed.md). Once all are held the restore looks again, and backs out with its question. A group that it can't read then has failed.

**Cost.** Groups with a life span are held once more while the game is closed.

**Test.** `TestARestoreBacksOutIfAGroupHasEndedSinceItLooked`.
