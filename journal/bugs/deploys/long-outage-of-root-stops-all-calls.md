# After a day without the root, every node refused all calls

**Found by** a review (by a model) of [the lease on access rules](closed-method-stays-open-in-cut.md), which caused it. It was shown in the simulator only.

**How it showed.** With the regionals out for a day, groups whose majorities were on edges answered 503.

**Cause.** Only a read of the root renewed the lease, so a node couldn't tell the root's outage from its own.

**Fix.** After half a day a node asks the other members. If most edges answer, and none has a later catalog, that [renews its lease](../../decisions/deploys/leases-on-the-catalog.md).

**Test.** The story "the regionals and an edge are out for two days", which failed without the fix.

**Cost.** If most edges are cut off together, they keep their rules and tokens until the cut ends. They see just what they would if the regionals were dead.
