# A refused restore left old code on live data

**Found by** an independent tester (a model), working on backups.

**How it showed.** One function had changed its level since the backup, so its deploy was refused and the restore stopped. Another had been rolled back by then, and read cents as coins. Nothing said so.

**Cause.** Any failure among the deploys ended the restore, and wasn't counted as part of it.

**Fix.** A function that the cluster refuses is named with its groups, which are left as they are, and the rest is restored. Any error after the checks says that the restore is unfinished.

**Test.** `TestARestoreGoesOnPastAFunctionOfAnotherLevelAndALoginServiceThatIsDown` in `e2e`.

**Cost.** None.
