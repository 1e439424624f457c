# A plain rollback could bring back code that an earlier one had left

**Found by** an independent tester (a model), working on deploys, by reading.

**How it showed.** After the versions A, B, C, A and C, made by an earlier release or by a restore, a plain rollback gave B.

**Cause.** Those versions all pass for rollbacks. So the second C was taken to go back to the first, although A had left that behind.

**Fix.** `Previous` replays the history as a stack. Code goes back only to a version that is still on it.

**Test.** The history "abcac!" in `TestARollbackNeverBringsBackWhatOneHasLeft`.

**Cost.** None.
