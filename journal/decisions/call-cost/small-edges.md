# What a one-core edge showed

## The problem

The far town with mixed edge sizes was 99.1% on time, where the even one was 99.6%. We listed every call by the size of the node that ran it.
With no outage near, 1.1% of the calls on one-core edges were late, against 0.36% on four-core ones. Four causes came out, one behind the other. Only the first is peculiar to small nodes.

Figures are single runs of `commute` on one 32-core virtual machine, on seeds 11 and 901, which were both tuned on. Its host took up to a tenth of the time in some runs, so most comparisons are within a run or side by side.

## One thread

A budget of one core meant `GOMAXPROCS=1`. A trace showed the node's turns waiting behind the collector for 4 to 7 ms, behind a layer's commit for 11, and behind Pebble's `fdatasync` for 3 to 5, which kept the thread.
Go looks for network events only when it runs out of work, or every 10 ms. The small nodes changed their setting every 5 s, in a run that the host disturbed:

| the small nodes had | late there, % | in the median 5 s | on the larger nodes, in the median 5 s |
| --- | --- | --- | --- |
| one thread | 4.7 | 3.0 | 1.7 |
| **two threads on one core** | 2.7 | 1.4 | 1.9 |
| two threads on any cores | 2.5 | 1.3 | 1.5 |

The last row would exceed the budget. So a node takes two threads only if it has been confined to one core, and `tagalong up` confines it.
That is harsher than a real box, since the town's other nodes use that core too. We didn't try to have background work yield: the collector and system calls can't be made to.

## A full node threw away its tails

One small owner sent 246 snapshots of a single neighbourhood, each with thousands of request records. Tails were kept only while the node was within its memory budget.
But a node with more groups than memory is always at its budget, so a turn that added anything lost every committed step, and the next feed of each site was a snapshot. At full size that is every node.
Tails now displace idle groups, up to half the budget, and lose only their excess. A review found the same storm when thousands of small groups keep steps for a silent seat (37 snapshots in
the simulator's test), so those stop at a third. In the even town too, a move to a seat that had joined by a snapshot cost each site one more; the old owner now updates them first.

With these and the second thread, and no outage near, one mixed metro beside the old build had 1,545 late calls on its small edges against 2,739, and 4,099 on the others against 4,791.

## A flood on return

Then a new seed gave 98.5%, with calls of 4 s and 32 that failed. A one-core edge with 79,000 seats had been cut off for 2.4 s. Its heir invited it to stand for 10,000 groups a second,
it fell seconds behind, and it was found down three more times. A profile of those seconds had its turns at 42% of the core, and a compaction at 26%.

| first 140 s of that seed | on time | late in that cell, of 5,586 in the 10 s after its return | the slowest of them, ms |
| --- | --- | --- | --- |
| as found | 98.45% | 1,592 | 1,590 |
| 32 invitations at a time | 98.54% | 2,354 | 645 |
| **and compactions rest four times as long as they work** (two runs) | 99.21%, 99.21% | 546, 373 | 132, 82 |
| and half as many compactions | 98.78% | 925 | 280 |

The window alone only spread the queue out. The two good runs also cost 6% less CPU a call, and we can't say how much of that was the host's mood.
A low thread priority for compactions was the other option. We didn't build it, since such a thread would hold up every stop of the world, and Pebble's lock.

## All together

The whole mixed town on fresh seeds, old and new in turn on another machine. The host took 0.1% of its time, except in the old build's first run (1.6%) and last (0.4%).

| seed | on time, before | after | copied before, MB | after | `counter/skewed/socket` before, thousand calls/s | after |
| --- | --- | --- | --- | --- | --- | --- |
| 902 | 98.67% | 99.63% | 1,425 | 854 | 67 | 88 |
| 903 | 98.91% | 99.71% | 1,161 | 897 | 97 | 89 |
| 904 | 98.56% | 99.76% | 3,022 | 859 | 89 | 92 |

## What didn't help

When a cell is out, its groups' heir is often another twin than the clients' standby, and those calls took 26.9 ms against 23.2. We charged such a hop 1.5 ms more in the planner
(`experiments/takeover/relay.patch`). Side by side, 1,071 calls still went that way against 837, and the metro was 99.61% on time against 99.71%.

## What is left

- **A small edge that stands by for a large one.** Clients choose a standby by place, not size, so one core took 1,800 calls a second, and a tenth were late.
- **A new site's snapshot carries all of a group's request records**, up to 50,000. Calls near such snapshots were 13% of the even town's late ones. A site could do without the old records
  and forward old IDs, but then couldn't answer those while cut off, which causal groups promise.

## Wrong guesses

- That evictions made the calls late. Reading seats back was 8 to 12% of the struggling node's time.
- That stalls on twenty nodes at once were the host's. A frame's delay counts from its sending, so one stalled sender shows as a late turn on all its neighbours.
