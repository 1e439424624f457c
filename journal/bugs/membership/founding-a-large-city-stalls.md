# 1,240 nodes that begin at once swamp the root

**Found** at the [full size](../../decisions/measuring/rungs-again.md#the-full-size). One founding took about a minute, and the next had not ended after two. The first regional's loop was stuck for seconds, and most nodes said that they couldn't join.
With the regionals started first, and the edges over 20 s, all had joined in half a minute.

**Cause,** in part. Until it has heard from the nodes that ask it, that regional refuses them, and each refusal listed every node that it awaited: hundreds of names, for each of 1,240 askers, at every retry.
Making those lists also took 15% of a regional's time in [a storm of calls](../serving/slow-regional-starts-a-storm-of-calls.md). The joins' own retries have no bound across nodes, which is probably the rest.

**Fix.** A refusal names five nodes, and counts the others. The manual says to start a large city in steps.

**Not shown.** The fix has not been played at that size, and no test reproduces the stall.
