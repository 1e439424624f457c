# `restore --abandon` didn't say that the code had gone back

**Found by** an independent tester (a model), working on restores.

**How it showed.** A restore across a step was abandoned once it had turned the code back. 300 of 300 groups refused calls. The command warned only of items in trade, and `status` showed nothing.

**Cause.** Nothing recorded which versions the restore had left.

**Fix.** Its progress names them before the first deploy, and drops each function whose groups are all in place. A node reports those that have a migration which the current code lacks. So `restore` and `status` name the version to bring back, until that is done or the record lapses after a day. Each refused call names it too.

Abandoning could deploy that code itself, and every group would answer. But a bad migration is the usual reason for such a restore, and it would then run unasked on the groups that were just rescued.

**Test.** `TestGroupsThatARestoreHasMissedTakeNoCallsAndAreBackedUpWhole`.

**Cost.** The line may show though no group has had the migration.
