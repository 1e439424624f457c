# A refused import left its group created

**Found by** an independent tester (a model), working on backups.

**How it showed.** An archive of several parts was cut short in its last. The answer was 400, and the group existed, with the other parts among its keys.

**Cause.** Each part went to the group as it arrived, and the first created it.

**Fix.** The entry checks all parts, and keeps them in a file with no name, before it hands on the first.

**Test.** `TestAGroupPastEveryLimitIsSavedRestoredAndMoved` in `e2e`, which again demands `applied: "no"`.

**Cost.** The entry needs disk for the archive. A fault among the nodes between two parts still leaves the group created, with an outcome that is said to be unknown.
