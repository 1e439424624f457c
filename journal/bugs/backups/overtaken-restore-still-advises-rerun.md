# A restore that was overtaken as it ended its holds advised running it again

**Found by** an independent tester (a model), trying to break [the first fix](overtaken-restore-advises-rerun.md).

**How it showed.** It said that 1,001 groups were not restored, and that `--overwrite` tries again. That would have undone the later restore.

**Cause.** Each refused release counted as its group's failure, and the restore then made no further request that could tell it why.

**Fix.** It repeats its last note of progress, which the cluster refuses once another restore has begun.

**Test.** `TestARestoreThatIsOvertakenAsItEndsItsHoldsSaysSo` in `e2e`.

**Cost.** One request.
