# Telling a busy machine from a bad place

At [full size](../measuring/scale.md) the cluster made 245,000 moves a minute that cured nothing, while its busiest edges, which should have shed groups, never did.
Both came from not knowing where lateness arose.

## Round trips

A gauge keeps its lowest ping. That is the path only if some ping met no queue, and a node pings each neighbour about every 24 s.
The model reproduces the fault once its pings, and nothing else, wait in exponential queues (`-queues`).

With such queues the lowest sample is, on average, about as far above the path as the second lowest is above it. The median of that gap over
a node's gauges is its *doubt*. It is taken off the fitted model, the model replaces any gauge within three doubts of it, and a move must gain three doubts more.

| moves a minute, model | no queues | queues of 10 ms | queues of 30 ms | Lanternfield, 10 ms |
| --- | --- | --- | --- | --- |
| believing the gauges | | 12,993 | 43,070 | 236,445 |
| **with doubt** | **5,054** | **6,166** | **8,816** | **103,765** |

The on-time shares are within 0.02 points of each other. The same estimate decides which bounded groups are far enough to copy.
This has not been run on saturated machines at full size.

## Shedding

The old rule was 20,000 runs a second for each core. An edge whose disk gave ten syncs a second never came near it.
Now each tick samples the loop's backlog and the age of the sync in flight.

A fixed threshold on that would press every node of an overloaded city at once, and a pressed node drops its copies, which adds load.
So frames carry each node's strain, and an edge is pressed only at three times its partners' median.

`hotspot --players 1000 --rate 2000 --duration 40s` in `far-demo`, with three other writers syncing 64 MiB files from the fifth second on; one run each:

| on the busy disk | placement | on time | moves |
| --- | --- | --- | --- |
| the hot edge alone | static | 70.84% | 0 |
| the hot edge alone | **follow** | **94.65%**, with few late calls after 12 s | 1,000, one for each group |
| every node | follow | 64.65% | 503 |

The last row is not zero moves, as it is in the simulator's test. We think that partners which seldom sync show less strain than their disk would give them.

One surprise: seeding is a closed loop, so its busiest cells are rightly pressed, and they shed 1,300 to 2,400 newborn groups that were
never called again. A group is now shed only at its second call.
