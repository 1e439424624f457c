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

## What it gains

A replay's calls begin on their edge's machine, so a diverted one passes its slow way out twice. With `-rush.onhosts` the model does the same. Each cell is before, and now. We played seed 4 only after the rules were fixed.

| seed | on time, % | takeovers | of those, diverted | moves | frames a call | CPU a call, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 96.11, 97.60 | 9,770, 3,030 | 7,860, 1,050 | 6,560, 2,450 | 5.11, 4.90 | 759, 729 |
| 2 | 91.02, 92.37 | 10,790, 3,310 | 8,880, 1,610 | 4,180, 2,290 | 5.18, 5.07 | 860, 843 |
| 4, for 200 s | 94.88, 96.23 | 22,830, 8,470 | 16,510, 1,810 | 19,090, 8,510 | 5.28, 5.08 | 815, 783 |

With calm hosts, the outages of seed 1 need 1,700 takeovers, and it makes 1,450 moves. With no diverting at all on the slow ones, it is 97.86% on time.

One real run of 100 edges on such machines (seed 79402, 80 s, 16% stolen) had these rules, among other changes. For each 1,000 calls it made 3.8 takeovers for diverting, where the 400 edges had made 14.4, and 5.4 moves for 14.0.
It was only 77.2% on time, for the reason given last. So it shows less work, and says nothing of the gain in calls.

## What it costs

`BenchmarkSlowBoxes`, which has what diverting is for. On time, in percent:

| slow | never diverting | before | now |
| --- | --- | --- | --- |
| one edge, with syncs of 12 ms | 97.13 | 99.31 | 99.32 |
| five, 30% in stalls of 5 to 100 ms | 89.09 | 97.80 | 97.79 |
| five, 50% in stalls under 8 ms | 99.72 | 99.61 | 99.66 |

Real processes were stalled one by one, with no shared way out, in 40 s of `commute` on `far-12-dense-2ms` at 3,000 calls/s. The builds ran side by side on seven cores each, and all passed the check.

| stalled | seed | stolen, % | on time, %: before, now | takeovers |
| --- | --- | --- | --- | --- |
| one edge, 30% in stalls of 1 to 30 ms. Both builds left it | 79502 | 3 | 99.36, 99.26 | 2,549, 2,528 |
| five, 40% in stalls of 0.3 to 5 ms | 79501 | 10 | 86.4, 85.6 | 5,081, 5,073 |
| five, 55% in those | 79503 | 3 | 95.4, 93.6 | 3,831, 3,416 |
| | 79504 | 0.5 | 90.6, 90.4 | 3,289, 2,181 |
| | 79505 | 1.3 | 93.3, 91.8 | 4,438, 3,921 |
| | 79506 | 1.7 | 91.9, 92.8 | 3,745, 3,205 |

So five neighbours that stall apart, and briefly, **lose about 0.7 points**. Their gauges read 3 to 5%, under the 8% at which they would leave. We chose for the shared host, which is the case that real machines have shown.

## Left as it is

- **Verdicts.** Slow hosts triple them in the model, but takeovers for calls don't rise. Outages are noticed as before.
- **Elections for a caller's arrival,** while the owner is out. To skip them when the caller is next door took background takeovers from 730 to 480, and from 455 to 180. But up to 110 more then fell to calls, which wait for them.

## What stands in the way

The slow hosts themselves. All of this work was about 7% of the model's messages. With no diverting at all, its edges are still 76 to 83% on time while over 45% is stolen.

And a hot cell on such a host. In the run of 100 edges, the five cells with over 2,000 calls a second made 62% of the late calls. One, with 3,800, was on a machine that lost 57% of its time. That machine made 40% of the late calls, and nearly all of the 2% that were refused.
Its two edges had diverted all their clients before the game began, for about a minute. Their generator starved with them, and 2.7% of its calls were on time.
