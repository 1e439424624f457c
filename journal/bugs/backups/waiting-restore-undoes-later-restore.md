# A restore that had waited overwrote a later one

**Found by** an independent tester (a model), working on the operator's tools. No release had it.

**How it showed.** With an edge out, a restore waited for a longer bound to pass. A second restore ran meanwhile, and players came back. The first then went ahead, and erased their writes.

**Cause.** The wait came after all of the plan's checks, and before the first barrier, by which a later restore stops an earlier.

**Fix.** After a wait, a restore gives up if another has noted any progress. Otherwise it makes its checks again.

**Test.** `TestARestoreThatHasWaitedUndoesNoLaterOne`, which failed without the fix.

**Cost.** A restore that waits plans twice. It also gives up if the other restore was an earlier one that was still running.
