# A short cut of the owner left its backstops behind for good

**Found by** an independent tester (a model), working on the core.

**How it showed.** An owner was cut off for 4 s, within 2 s of a write. Long afterwards the edges were lost, and all 40 groups were recovered without that write.

**Cause.** The owner noted the backstop in memory, to be caught up when a verdict on it was taken back. A node that is cut off itself reaches no verdicts.

**Fix.** The owner [stores a debt](../../decisions/outages/stored-debts.md), and pays it whenever that node is up.

**What is left.** An owner that crashes within 2 s of a write has stored no debt, so that backstop lags until the group is next called.

**Test.** The story "an owner is cut off for a moment while its backstop's update gathers". Every seed and story now also demands, before its last calls, that each replica's disk has caught up.

**Cost.** A put and a delete for each group that is written while one of its replicas is out or swamped.
