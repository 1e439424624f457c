# Taking a counter on both sides of a cut

**Open. Found by** a review (by a model) of this journal. Both cases need local writes, and follow from the rule that [a delete takes the adds that it had seen](../../decisions/bounded-and-causal/causal-deletes.md). Both tests check the merge, with no network.

## Two sites take one count

Each reads a counter and deletes it, unseen by the other. Both callers get the whole count.

**No fix.** Take three runs: only the cut-off site is called, only the owner, or both. Neither side can tell the third from the one in which it alone is called. If each gives the count when it is alone, both give it in the third. So one side must refuse a take that has no rival, or give less than the count.

If that is the owner, one edge's outage stops the takes of every player who is in reach. If it is the site, the function has no local writes, which is the default. The merge could run the second take again, but its caller has had the count by then.

`TestTwoSitesTakeNoMoreThanACounterHeld` was expected to fail.

## A skipped delete gives adds back

One delete runs on both sides, and only the run that commits first counts. Adds that only the other had seen come back, though that site had shown them gone.

**No fix.** Let Bob's add and then Ann's delete run at a cut-off site, where a reader sees the count come and go. Both answers are lost. Ann and then Bob repeat outside, where a reader sees the delete, and then Bob's saved add. If the add survives, the first reader sees it come back. If it doesn't, a saved add is lost that no counted delete had seen.

To prevent that, the site must refuse deletes and puts of counters, or the owner must hold every retried write while a site is out. The first is a function without local writes. The second stops each client that has retried after an edge's failure.

`TestAnAddThatASkippedRunDeletedStaysDeleted` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
