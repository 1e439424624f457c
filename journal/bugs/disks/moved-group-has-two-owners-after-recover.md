# A group that followed its player behind a cut had two owners after `recover`

**Found by** an independent tester (a model), working on the fixes to recoveries, with real processes.

It is [moved-group-outlives-its-recovery](moved-group-outlives-its-recovery.md), which has the cause, the fix and the tests. Here the cut didn't heal: it shifted, so that the edges reached one regional, and neither the root nor the directory.
