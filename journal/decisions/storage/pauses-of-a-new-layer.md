# The pauses around a new layer, and a collector with eight processors

**Problem.** In a crowd, a hot edge's calls were late in bursts when it retired a layer or collected. In [the district](../measuring/late-calls-of-the-district.md) all such things together cost about 0.015 points.

## What was kept

| change | evidence |
| --- | --- |
| A layer's tables are written once where they are made, beside the loop | A search read each new page and then wrote it. That is two faults, and the second interrupts the process's other threads. It was 8% of a crowd's long turns. In `BenchmarkFaultsOfANewLayer` a layer's first 5,000 writes took 2,306 to 2,313 faults, and now take 16 to 26. We didn't count late calls |

## What was not

Commit 4ec4bd20 gave a layer's tables room for four times the last one's keys, for a standby's sake, and is undone. In `commute` on six edges a large index grew 11 times in 130 s without it, and 13 and 12 times in 140 s with it, for 1 to 12 ms each.
The likely causes of those growths are others: layers that follow seeding, whose keys are few and large, and the small layers that a paused edge makes, since it takes itself to be quiet. We didn't check that.

The next two are in `experiments/late-calls/rests-and-processors.patch`, with the rig.

| tried | result |
| --- | --- |
| A retiring layer rests, as a compaction does, until the next is a quarter full | It then lasts about 0.8 s. Another trial of that idea, in a crowd, had as many calls late with it as without |
| A node takes its [extra processors](../functions/dear-methods.md) only while guests keep the workers, and not whenever two run at once | See below |

In ten minutes of `commute` on seven edges of four cores, 22 of 55 collections ran with eight processors. So up to eight threads mark, and on a shared machine such an edge has more cores than its budget.
We meant to time both changes in `flaky` on 32 cores. That machine's host was starved, and all three runs met their time limit with no figure.
One pair of small cities on seven busy cores was 96.2% on time with the present rule and 95.8% with the other, at 811 and 818 µs. Only one of its collections had eight processors, so **whether they do harm is not known.**
