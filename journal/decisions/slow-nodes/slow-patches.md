# Edges that are slow together keep their clients

## The problem

[A metro of 400 edges](../measuring/time-of-a-metro.md), five neighbours to a virtual machine, made 1.1 million takeovers and 746,000 moves for 231 outages.
A second such run (`5a30b9e1`, seed 79401, 86.9% on time, 13% stolen) did the same, and we kept every node's metrics. Its edges, from second 35 to 215, with about 180 outages:

| takeovers | | moves | |
| --- | --- | --- | --- |
| diverted | 549,000 | `diverted`, which is back again | 229,000 |
| for a call, whose owner was out | 154,000 | `closer` | 175,000 |
| in the background, the same | 116,000 | `its owner is back` | 90,000 |
| | | forced by the test; `late`; `shed`; `outage` | 54,000; 30,000; 7,000; 2,000 |

So outages needed a third of the takeovers at most. False verdicts were over half of the 25,500, but 154,000 is 850 for each outage, which is what a cell calls in one. Repairs and reseats for strain were under 12,000.
By the ends of their logs, 234 edges diverted at some time, for a fifth of all edges' time. Of 392 diversions, 244 began for late answers to peers, 104 for a queue and 44 for stalls.

Did it help? Each machine's players, in spans of 5 s, were on time as follows. This proves little, since an edge diverts because it is late. But it shows no gain anywhere.

| stolen in that span | under 3% | 6 to 10 | 15 to 22 | 22 to 30 | 30 to 45 | more |
| --- | --- | --- | --- | --- | --- | --- |
| none of its edges diverts all | 97.0 | 95.3 | 90.9 | 86.0 | 70.5 | 33.7 |
| most do | 84.3 | 85.1 | 83.7 | 74.0 | 59.7 | 24.7 |

## A model that does the same

Our first model gave each host a steady share. Everyone was then somewhat slow, and hardly anyone diverted. Real hosts come and go: the logarithm of the stolen share has a deviation of 1.14 about 8%, and keeps 0.82 of itself after 5 s.
And their edges wake nearly on time, while what passes between machines is late. `stage.InPatches` has both. The lengths of its stalls are a guess, and it is kinder than the real hosts.

    go test ./internal/tools/sim/placement -run none -bench 'Churn$' -rush.city far-90-dense -rush.thin 3 -rush.length 80s -rush.noisy -rush.seed 1

That is 30 edges with a third of the players, and 2% out. Diverting made 66 and 79% of its takeovers, and edges diverted for 9 and 18% of the time. **Never diverting was more punctual.** Each cell gives seeds 1 and 2:

| | on time, % | takeovers | moves | frames a call |
| --- | --- | --- | --- | --- |
| before | 97.51, 92.51 | 5,850, 10,030 | 4,720, 4,630 | 5.07, 5.23 |
| no edge diverts all | 97.66, 93.05 | 2,030, 1,840 | 1,930, 1,740 | 4.91, 4.98 |
| 1. not in a slow patch | 97.08, 92.82 | 7,210, 3,970 | 5,710, 2,870 | 5.05, 5.10 |
| 1, 2. no cheap moves, and only to the standby | 96.91, 92.78 | 6,780, 4,690 | 4,170, 2,460 | 4.98, 5.08 |
| 1, 2, 3. a third of its own calls are late | 97.49, 92.83 | 2,730, 2,870 | 2,270, 2,120 | 5.00, 5.11 |

A run is chaotic: whether one hot cell diverts is worth 0.7 points. Two builds that never diverted differed by 0.06 points and 0.03 frames.

## What we changed

1. **An edge asks its groups' other voters.** Groups keep their seats when they follow clients. If two more of those are slow, a commit waits for one wherever it enters. The edge then stays, unless it stalls for 8% of its own time.
   That exception keeps what five neighbours gain under long stalls: 97.8% on time, against 94.6 without it and 89.1 with no diverting. This step also ends [the diverting by chance](../../bugs/serving/stalls-everywhere-move-groups.md) when all begin to stall.
2. **A diversion no longer makes other moves cheap.** For five minutes after any voter had diverted, a move for one caller paid a third of its usual price. In a noisy metro that was nearly every group, and `closer` moves were two to three times as many.
   The rule was meant to bring groups back, which `followDiverted` does by itself.
3. **Peers' word is not enough: the edge's own calls must be late.** With step 1 alone, edges at a patch's rim still left. Peers found 16 to 49% of their answers late, where often under a fifth of their own calls were, since those needed only voters on the same machine. Two edges on quiet hosts left because most of their peers were slow.
   And clients stayed away for 15 to 40 s, long after the host's spell. One hot cell had 4,300 late calls, for 1,600 if it stayed.
   At a third of the calls that need a peer, a lone slow disk was left 2 s later (99.01% for 99.32). So the bar is a quarter.

A replay's calls begin on their edge's machine, so a diverted one passes its slow way out twice. With `-rush.onhosts` the model does the same. Seed 1 was then 96.11% on time before, and 97.86% with no diverting.

`BenchmarkSlowBoxes`, which has what diverting is for. On time, in percent:

| slow | never diverting | before | now |
| --- | --- | --- | --- |
| one edge, with syncs of 12 ms | 97.13 | 99.31 | 99.32 |
| five, 30% in stalls of 5 to 100 ms | 89.09 | 97.80 | 97.79 |
| five, 50% in stalls under 8 ms | 99.72 | 99.61 | 99.66 |

The detector of outages is unchanged.

## What stands in the way

The slow hosts themselves. All of this work was 3 to 7% of the model's messages, and ending it gains from nothing to two points. With no diverting at all, its edges are still 76 to 83% on time while over 45% is stolen.
