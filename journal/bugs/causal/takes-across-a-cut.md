# Taking a counter on both sides of a cut

**Open. Found by** a review (by a model) of this journal. Both cases need local writes, and follow from the rule that [a delete takes the adds that it had seen](../../decisions/bounded-and-causal/causal-deletes.md).

**Two sites take one count.** Each reads a counter and deletes it, unseen by the other. Both callers get the whole count. To prevent that, a cut-off site would have to refuse the take, as it does without local writes.
`TestTwoSitesTakeNoMoreThanACounterHeld` is expected to fail.

**A skipped delete gives adds back.** One delete runs on both sides, and only the run that commits first counts. Adds that only the other had seen come back, though that site had shown them gone. To delete them would lose adds that the recorded result doesn't include.
`TestAnAddThatASkippedRunDeletedStaysDeleted` is expected to fail.

Both tests check the merge, with no network.
