# A complete feed missed writes that cut-off edges saved after its deploy, and didn't stop its reader

**Found by** an independent tester (a model), working on connectors.

**How it showed.** Two edges were cut off together while a deploy named a reader. They then saved 36 writes under the old version. The reader got only the copy that any older group gets, and no 410.

**Cause.** Nothing told a write from before that deploy from one after it.

**Fix.** A header dates its last write. If that went unreported, and is over 10 s later than the first deploy that named a reader, the copy stops the reader. That deploy returns once every node has heard of it, or after 20 s. So no write that follows its answer can pass unseen.

**Not chosen.** The deploy's bare date would stop readers in any busy cluster, since nodes hear of it a moment later. To refuse the deploy while an edge is out would refuse it always.

**What is left.** Writes have no date before cluster version 9. A group that was deleted in the cut needed [a fix of its own](group-ends-before-its-feed-is-heard-of.md).

**Test.** The stories "voters that are cut off together write after the deploy that makes a feed complete", and "...only before...".

**Cost.** While any node is out, that one deploy takes 20 s.
