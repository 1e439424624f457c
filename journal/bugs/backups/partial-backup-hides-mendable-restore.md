# A backup of a half-restored cluster passed for whole

**Found by** an independent tester (a model), trying to break [the fix for lasting failures](deleted-group-makes-backups-partial.md).

**How it showed.** A partial backup was restored while one function's deploy got `no_quorum`. The other functions were turned back. The next backup exited 0, and replaced the good file with one that held 210 coins of 200.

**Cause.** Only a group's first failure was asked whether another run could mend it. The function was already named as one that the backup could not save, which lasts, and that hid the failed deploy.

**Fix.** Every failure counts, though only the first is reported.

**Test.** `TestAFailureThatMayBeMendedCountsBehindOneThatLasts`.

**Cost.** None.
