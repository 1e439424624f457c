# A witness that came and went started repairs again and again

**Found by** the simulator's seed 2883 at commit f22c6374.

**How it showed.** Five links were cut, and a regional flapped. The cluster calmed, and then had bursts of lookups, queries and moves. Two minutes after the last call, seven nodes sent 72 messages a second about its groups, where 70 are allowed.

**Cause.** Half of the witnesses reached an edge, so it was [disputed, and not lost](../../decisions/outages/two-kinds-of-down.md). One of those was the regional. When it had missed a few inquests its word ran out, the others were a majority, and the edge was lost at once. Its next answer took that back, as soon as 0.1 s later. Three such verdicts changed to and fro, 17 times in 75 s. Each change starts a search of all voters, which gives every errand its free tries again.

**Fix.** A node is lost no sooner than 35 s after it was last disputed. It then stays lost until it answers, or more than half reach it: a tie changes nothing. The seed's 72 messages became 2.

**Wrong guesses.** That a scout had let all stuck [errands](../../decisions/overload/errands.md) go: the bursts began with new searches. That some lookup had no backoff: its repeats slow from 0.1 to 0.8 s, but there were hundreds of lookups.

**What wasn't enough.** The 35 s alone. A witness that had missed the node could fall silent too, and the tie that was left ended the loss, which then began again. One seed went from 0.6 messages a second for each node to 4.6.

**The margin.** Messages a second for each node, where 10 are allowed, on that commit without and with the fix:

| seeds from `sim.StrainFrom` | median | 90% | worst | played differently |
| --- | --- | --- | --- | --- |
| the first 300 | 0.03, 0.03 | 0.59, 0.57 | 3.0, 3.0 | 11 |
| 120 others, each with three draws of cut pairs and a link that flaps | 0.40, 0.33 | 2.5, 1.6 | 16.7, 6.3 | 43 |

**What is left.** In the seed at 6.3, no verdict changes late. Four links between its regionals are cut, and they go on asking the root for shards. That looks like [the work that goes on without the directory](work-goes-on-without-the-directory.md), and wasn't traced further.

**Cost.** A node that fails behind a broken link is lost at the link's other end after up to 40 s, and not 35, or 50 s if its witnesses fail with it. One that comes back with half of those links broken is still replaced from their other ends.

**Test.** `TestAWitnessThatComesAndGoesNeitherBeginsNorEndsALoss`.
