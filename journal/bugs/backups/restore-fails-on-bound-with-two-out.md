# With two edges out, a restore that lowered a bound ended half done

**Found by** an independent tester (a model), working on deploys. It came with [the lease on bounds](../deploys/lowered-bound-misses-cut-off-owner.md).

**How it showed.** A function's bound had gone from 2 s to 3 s since a backup, and two edges were dead. `restore --overwrite` turned the other functions back, left this one and its groups as they were, and exited 1.

**Cause.** A lower bound must wait out the leases of copies that may be cut off, which takes a minute more than the old bound. The restore gave its deploy only seconds.

**Fix.** The restore first gives notice of its lower bounds, and waits for all at once. Only then does it hold messages or deploy. A bound that falls between two of the versions that it deploys is [waited for](../deploys/lower-bound-needs-second-try.md) in its turn.

**Test.** `TestARestoreWaitsOutAnOldBoundBeforeItChangesAnything`, on real nodes.

**Cost.** Such a restore begins later, by the old bound and a minute. The API has one more request, `next-bound`.
