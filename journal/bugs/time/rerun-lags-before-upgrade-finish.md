# Until an upgrade is finished, a local write that runs again after a freeze loses its keys

**Found by** an independent tester (a model), trying to break [the fix for second runs](rerun-keeps-lagging-time.md). It is open at cluster version 6, as in the release before.

**How it shows.** A cut-off site is frozen with its clocks, and then takes a write that sets a key of 30 s. The owner runs that write again. Ten seconds later the key has ended.

**Cause.** The owner needs the length of the site's leap. A write has a place for that only from version 7, since the earlier release must be able to read it, and a node may return to that release.

**Not chosen.** Moving the write's time needs no new field. But it would run a write from before the freeze too late, as a bid after its auction.

**Tried.** The leap was carried in an offset field that the earlier release ignores. In the simulator, in one take of each story, both tests stopped showing the bug.
It wasn't kept, since it changes a format below cluster version 7. By reading, the bug would also stay if the owner or a relaying buddy ran the earlier release.

**Test.** `TestASecondRunOfAFrozenSitesWriteKeepsItsKeysAmidAnUpgrade` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
