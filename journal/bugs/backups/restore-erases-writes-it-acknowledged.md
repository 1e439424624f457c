# A restore erased writes that were answered as saved while it ran

**Found by** an independent tester (a model).

**How it showed.** Players called while a backup was restored into a new cluster. Of 393 writes that were answered as saved, none was left, and the restore exited 0.

**Cause.** Nothing kept calls from a group until its import.

**Fix.** A restore [closes its functions](../../decisions/messages-and-backups/closing-for-a-restore.md).

**Test.** `TestARestoreClosesItsFunctionsUntilItHasEnded`, and the stories of `backups_closure_test.go`.
