# 1,240 nodes that begin at once swamp the root

**Found** at the [full size](../../decisions/measuring/rungs-again.md#the-full-size). One founding took about a minute, and the next had not ended after two. The first regional's loop was stuck for seconds, and most nodes said that they couldn't join.
With the regionals started first, and the edges over 20 s, all had joined in half a minute.

**Cause.** A node that has joined reads the whole catalog from the root. That costs the owner some milliseconds, and half a megabyte. The read is repeated when it is late, and begun anew after 2 s, so once a queue has formed it only grows.
The owner's own copy falls behind in that queue, and each read then hashes every entry. It was a third of the simulator's whole profile.

**A wrong guess.** We first blamed the refusals, each of which listed every node that the owner awaited. They now name five, but the stall remained.

**Fix.** A node whose queue is over 100 ms sends ten long pages a second, and refuses the rest at once. A joiner that is refused waits 1 to 4 s. Meanwhile those who have had a page pass it to their neighbours.

We founded 1,240 nodes in the simulator, and charged each regional the real processor time of its turns, times a slowness. One run each, in seconds until all were ready:

| slowness | before | no long page while there is a queue | ten a second |
| --- | --- | --- | --- |
| 3 | 45 were ready after 40 | 5 | not run |
| 5, and the founder 3 s late | 66 after 43, with a slowness of 3 | 1 after 60 | 24 |

The first try starved the joiners, since their probes alone, 5,000 a second, kept that owner's queue standing. So a start in steps is still the quicker on slow machines.

**Test.** `TestACityThatStartsAtOnceDoesNotSwampItsRoot`. The fix has not been played on 1,240 real nodes.
