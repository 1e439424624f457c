# `remove` discarded saved causal writes

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** While a group had no quorum, its site and that site's neighbours were removed, one by one. All 40 saved writes were gone.

**Cause.** A drain didn't see pending writes, so each orderly removal was a lost disk.

**Fix.** [A drain waits for them](two-removes-lose-saved-causal-writes.md).

**Test.** The simulator's story "a site and its buddy are drained and removed while they are called". `TestADrainWaitsForPendingWrites` in `operate`.

**Cost.** See that entry.
