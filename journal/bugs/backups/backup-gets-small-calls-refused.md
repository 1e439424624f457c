# A backup got small calls refused

**Found by** an independent tester (a model), trying to break the fixes to memory and limits. No release had it.

**How it showed.** At nodes of 1 GiB, players' calls got 429 during a backup of large groups.

**Cause.** [Each export reserved 3 MiB](exports-pass-memory-budget.md) of the budget that admits calls, and a backup makes 64 at once.

**Fix.** Exports leave half of that budget to calls, as bulk requests do.

**Test.** `TestExportsReserveTheirParts`.

**Cost.** A small node runs half as many exports at once.
