# The work that a cluster makes when nothing is out

## Takeovers on a starved host

Clusters on one core, or on slow hosts, took over hundreds of groups with no fault. We expected false verdicts that feed on each other, as [once before](../outages/failure-detection.md#the-storm), and found none.

| all on one core | verdicts | takeovers |
| --- | --- | --- |
| `steady` on `far-6-dense-2ms`, 2,500 calls/s for 30 s | 3 | 977 |
| 6,000 calls/s, far more than it can serve | 8 | 328 |
| 1,000 calls/s, with every node stopped for 30% of its time, up to 1 s at once | 162 | 645 |
| four nodes, saturated by callers that wait for their answers | 0 | 0 |

Where no node was stopped, nearly all came from [diverting](diverting.md), as two thirds had in [a noisy metro](a-noisy-metro.md). Edges sent their clients to neighbours that were no better off:

| why | now |
| --- | --- |
| Only a starved host's busiest nodes have a queue. The others' work waits in their sockets, so they seemed to have room | A neighbour has none if 3% of its answers are late, and a third as many as this edge's. An edge that refuses calls diverts all the same |
| A loop that is kept from running in mid-turn looks busy, and a busy loop reports no stalls | A third of the refuge's share of late answers is added to the bar |
| An edge compared itself with the better of two entries, though clients stop at the first that takes them | The third entry counts only if the standby has left, or should. Its bar for late answers is 20%, not 10 |
| Clients came back only once the edge was better than its refuge. Where all are slow, a diversion from the seeding lasted the whole game | They come back at three times the refuge's share |

| before, and after | takeovers | on time, % |
| --- | --- | --- |
| the first run above, on two other seeds | 150 and 199; 0 and 0 | 28 and 68; 51 and 47 |
| 1,000 calls/s on three cores, with every edge stopped for 30% of its time, up to 100 ms at once; three seeds, under 1% stolen | 344, 207 and 50; 27, 47 and 63 | 63.2, 63.8 and 63.3; 64.0, 66.7 and 62.6 |
| `BenchmarkSharedHosts` | 387; 332 | 98.06; 98.06 |
| `BenchmarkSlowBoxes`, one edge at 30% | 916; 916 | 99.89; 99.89 |
| five edges | 4,250; 4,161 | 93.98; 93.88 |

So the rules save takeovers, and gain no calls on time that we can show. The runs on one core shared it with other work, so their shares say nothing.
A draft of the second rule added three times the share, and had only 239 takeovers on shared hosts. But it left an edge with 10% of stalls too late, since its own stalls make its twin seem tardy. The four rules were not measured apart. `TestClientsAreSentAwayOnlyIfTheyWouldEndUpBetterOff` and the test after it have a scene for each.
`BenchmarkOneProcessor` never showed the fault: a simulated node counts its wait for the processor as its queue.

### Five slow neighbours

A metro's worst machines did worse with these rules, so we looked for their cost on real processes. Five neighbours of `far-18-dense-2ms` were stopped for 45% of their time, up to 100 ms at once, in 30 s of `steady` with 18,000 players and 3,600 calls/s.
The machine had other work. Each cell is the share on time, with the stolen time in brackets.

| seed | none of the rules; all four | only the first; all four |
| --- | --- | --- |
| 47001 | 96.0 (0.9); 95.8 (1.6) | |
| 47002 | 91.4 (2.3); 89.3 (5.1) | 88.8 (6.0); 91.0 (2.8) |
| 47003 | 87.0 (1.3); 86.5 (0.7) | 87.1 (0.7); 86.7 (1.1) |
| 47004 | | 94.0 (0.7); 92.8 (11.5) |

The large differences follow the stolen time. The last three rules may cost up to half a point here.
With a whole city on one core, at 2,500 calls/s and 0.6% stolen, they gained: 69% on time with no rule, 77% with the first and 88% with all, in one run each, side by side. With 6 to 9% stolen, all three were under 13%. We kept all four.

## False verdicts

From the logs of [two runs on real machines](../measuring/rungs.md). A verdict is false here if the peer was back within 600 ms.

| | outages | verdicts | false | taken back within 50 ms |
| --- | --- | --- | --- | --- |
| the district, ten minutes | 65 | 4,064 | 2,046 | 1,625 |
| the metro, five minutes and its seeding | 305 | 38,964 | 19,374 | 15,388 |

So half are false, but they cost little. We stopped one of six real edges for 60 ms, twelve times in 40 s, beside a build that gives no verdict so soon:

| | verdicts | on time, % | nodes' CPU a call, µs |
| --- | --- | --- | --- |
| as it is | 71 | 99.62 | 394 |
| no verdicts | 0 | 99.54 | 388 |

Each stall brought 22 takeovers and 9 moves back. At that rate the district's 377 stalls made under a tenth of its 109,000 takeovers. Diverting made 18,000, and each real outage over a thousand.
`BenchmarkStalls` gives the late calls for each that enters at a stalled edge. With the whole city stopped there is no verdict at all.

| stopped together | for 40 ms | 100 ms | 300 ms | 1 s |
| --- | --- | --- | --- | --- |
| one edge of twelve | 1.08 | 0.98 | 0.55 | 0.10 |
| five, which are others' voters too | 1.39 | 1.52 | 1.15 | 0.96 |
| all nodes | 0.81 | 0.89 | 1.00 | 1.10 |

So we left the detector as it is. One cost did show in the metro's profiles: with two peers down, every verdict had its node search 32,000 voters, for about 6 ms, just as the failover began. That was 0.6% of an edge's CPU.
The search now waits until the verdict is 150 ms old. And for a minute after any verdict the planner looked at every called group; now only at those with a voter down. Neither gain was timed.

## Frames among noisy hosts

We put part of their rise over time down to [sites that nobody used](../storage/sites-for-passers-by.md#a-game-servers-sessions). Two thirds of all frames are quorums', and every cut that we tried there cost calls on time.
`BenchmarkMetro`'s game on 32 noisy edges, with travellers, for 8 s of one seed. A variant that changed no frames was 0.3 points off, so that is the noise.

| | frames a call | on time, % |
| --- | --- | --- |
| **as it is** | 3.77 | 93.8 |
| a read takes the short cut from 13 ms, not 10 | 3.73 | 93.7 |
| every call does | 3.71 | 93.2 |
| a short cut asks no further voter | 3.81 | 91.0 |
| a spare only beside a peer with 2% of its answers late | 3.72 | 93.2 |
| only beside one that is tardier than the owner | 3.55 | 93.2 |
| and only such a peer is gone round | 3.42 | 92.2 |

**Not built: renewals by way of a regional.** On a link with a few frames a second, each brings 0.6 to 0.8 bare acknowledgements, against 0.25 on a busy one. So far copies' renewals are the dearest frames.
But in the model of 134 edges only 0.09 frames a call were such, and by our estimate the regionals' own frames would be nearly as many.

## What is left

When all edges begin to stall at once, [one may still divert by chance](../../bugs/serving/stalls-everywhere-move-groups.md). It compares its present share of stalls with an answer that is 200 ms old, while both are rising.
`experiments/slow-peers/equal-ages.patch` compares shares of the same age. We left it out: it saves a few takeovers in a rare case, and makes more calls late in a common one. All figures are simulated.

| | as it is | with the patch |
| --- | --- | --- |
| six edges begin to lose 30%: seeds of 40 in which one diverts | 4 | 2 |
| takeovers in all 40; on time, % | 357; 70.58 | 283; 70.59 |
| `BenchmarkSharedHosts`: the same | 332; 98.06 | 304; 98.06 |
| `BenchmarkSlowBoxes`, on time, %: one edge at 30%; at 10%; five at 30% | 99.89; 99.87; 93.88 | 99.87; 99.86; 93.89 |
