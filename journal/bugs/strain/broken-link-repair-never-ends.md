# One broken link started a repair that never ended

**Found by** an independent reviewer (a model), in the simulator, and then shown on real nodes by a tester (a model) who worked on broken links.

**How it showed.** With one link cut among twelve edges and no calls, owners sent 3,966 updates in 65 s, long after the last repair, where 60 is usual. `status` said for good that groups were being repaired.

**Cause.** Each end found the other lost by its own clock. Its search found every group that named the other. Their owners rightly did nothing, so it touched them all, again and again. Any peer's return reset the pause.

**Fix.** A loss must be agreed ([two kinds of down](../../decisions/outages/two-kinds-of-down.md)). A search runs once for each piece of news, and what it finds become [errands](../../decisions/overload/errands.md), which back off. A follower whose touch is answered leaves a lost voter to the owner. The same scene now has 50 updates.

**Cost.** A voter behind one broken link is no longer replaced.

**Tests.** `TestABrokenLinkCostsNoGroupItsOwnerOrAVoter`, `TestAClusterCalmsThoughItsStrainsGoOn`, and the seeds that end with strain.
