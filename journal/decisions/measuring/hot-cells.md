# A metro's hot cells, on one machine

**The problem.** A few cells make most of a metro's late calls, and a district has none as busy. So everyday timing didn't show them.

Over five seeds, the three busiest cells of `far-400-dense` take 2,900 to 3,700, 2,900 to 3,200 and 2,600 to 2,900 calls/s. The district's busiest takes about 2,000. The full size's take 7,300, 5,700 and 5,100, which this doesn't cover.
We searched 300 seeds of the game on 12 edges for such cells, so the replay needed no new option. `experiments/crowd/play ... hot 30` plays 17,600 calls/s, with cells of about 3,300, 3,100 and 2,600. One edge in twelve is always out, four times the brief's share.

In turns on 32 cores of an AMD EPYC, with data in memory. Every run passed its check.

| | on time, % | stolen, % | nodes' CPU a call, µs |
| --- | --- | --- | --- |
| `0715a4c5` | 96.48, 99.43, 99.40 | 2.3, 0.04, 0.4 | 804, 682, 724 |
| `30f57b2a` | 98.69, 99.31, 99.37 | 0.1, 0.04, 0.04 | 618, 542, 536 |

**The goal of 99.9% is missed,** and the later build is cheaper but no more punctual. In its last two runs:

- The first 6 s are 98% on time, and make about half of the late calls. We didn't trace that. The rest is 99.6%.
- Over half of the late calls are put down to queueing, and three in ten to their own cell being out.
- The busiest edge uses 1.75 cores. A strict write's median is 22 ms and a bounded write's 24, so little time is left for a queue.
