# Lanternfield's full size, again

The [earlier attempts](scale.md) ended in stalled seeding or lost records. This one played all ten minutes with 20 million groups, and its check is clean.
It was 75.2% on time, where the goal is 99.9%. [The docs](../../../docs/performance.md#full-size) have its figures; this entry has the way there.

## The rungs

Every run is `commute` at Lanternfield's spacing and load for each edge. About six edges and their players' generator share an 8-core virtual machine, and each regional has its own.
Traffic between machines passes through user-space tunnels. Rows between the lines shared their machines and their seed.

| edges | build | seconds | stolen, mean % | on time, % | answered, % | moves | takeovers | CPU a call, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | `0ae75c0` | 90 | 2.3 | 91.9 | 99.40 | 162,000 | 145,000 | 744 |
| | | | | | | | | |
| 32 | `e299fd6`, the first diverting | 45 | 4.2 | 98.2 | 100 | 14,200 | 14,400 | 871 |
| 32 | `0ae75c0` | 45 | 7.0 | 94.4 | 99.78 | 3,400 | 3,600 | 743 |
| | | | | | | | | |
| 400 | `80ecff0` | 90 | 5.7 | 87.1 | 99.97 | 314,000 | 229,000 | 821 |
| | | | | | | | | |
| 100 | `97c7b90` | 40 | 7.1 | 91.6 | 100 | 34,700 | 40,900 | 752 |
| 100 | the same without diverting | 40 | 4.4 | 94.8 | 100 | 18,200 | 27,300 | 702 |
| 100 | the same without spares either | 40 | 5.4 | 94.5 | 100 | 16,900 | 27,100 | 699 |
| 100 | `ef7bc86`, diverting mended | 40 | 5.0 | 94.4 | 99.97 | 17,600 | 28,700 | 726 |
| 100 | the same without diverting | 40 | 5.2 | 93.5 | 99.94 | 19,400 | 25,800 | 727 |
| 100 | `0ae75c0` | 40 | 4.7 | 92.6 | 99.43 | 29,200 | 24,200 | 781 |
| | | | | | | | | |
| 1,200 | `7b3095d` | 600 | 6.3 | 75.2 | 99.81 | 5,054,000 | 4,054,000 | 871 |

The runs with 100 edges were stopped before their final reads, and not checked. All others passed their checks.

The first metro showed [three costs of density](a-crowded-edge.md), and edges that [shed groups until they collapsed](../overload/near-saturation.md). The second had no collapse, and yet was later.
We could not tell the hosts from the build, so we ran variants on one set of machines. [Diverting](../slow-nodes/diverting.md) had gained in the simulator and on one machine, and there it lost three points.
The lesson is an old one here: where every machine is half busy, a cure that adds work adds to the disease.

No rung reached 99.9%, and `replay plan` refused the full size: its busiest edge alone would keep an 8-core machine 53% busy. We had no larger machines and no more of them.
We ran it all the same, to learn whether seeding, the promises and the check hold at that size.

## What held

| | earlier attempts | now |
| --- | --- | --- |
| seeding 20 million groups | 140,000 a second once, and a stall once | two minutes, with every player's first calls |
| the generators | one to five of them gave up or fell 20 s behind | all 216 finished |
| the check | never clean | clean, in 59 s on eight cores |
| from asking for machines to holding the records | | 18 minutes |

## Why it was late

Nine late calls in ten are put down to queueing. Seen from outside, the median machine was 72% busy in the second minute and 79% in the last, and the busiest 96%.
The hosts took 6.3% of the machines' time, and over a tenth from 32 of them. Only four lost under 1%.

The share also fell as the run went on:

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on time, % | 86.4 | 85.9 | 84.9 | 81.5 | 78.0 | 71.5 | 68.1 | 66.5 | 64.7 | 65.0 |
| median without radio, ms | 5.9 | 6.3 | 6.7 | 7.5 | 8.1 | 9.4 | 10.4 | 11.0 | 11.6 | 11.6 |
| copies of large groups, thousands | 3 | 6 | 10 | 17 | 23 | 31 | 37 | 42 | 48 | 49 |

Stolen time was level throughout, so the hosts don't explain the fall. Profiles of eleven edges in the second and the tenth minute are nearly alike. Three things did grow, and we have not separated them:

- **Request records.** A group keeps them for ten minutes, and they travel with it and to each new causal site. The large groups that were copied had about 5,000 each.
  A move came with 25 KB of copying, against 6.5 KB in the metro's 90 s. But they alone are not the cause: in six minutes of `steady` with a machine for each of 35 nodes, the median stayed at 7.6 to 7.7 ms.
- **The commute.** Travellers gather at the centres, on machines that were balanced for the mean of the whole run.
- **The generators.** Each keeps the players that began at its machine, so ever more calls cross a tunnel before they reach their entry.

There were 421,000 verdicts for 1,766 outages, and one takeover was reported to have stalled a group for 28.7 s. [That was most likely its node's own pause](../../bugs/tools/takeover-stall-counts-own-pause.md).

## Smaller things tried

| tried | result | kept |
| --- | --- | --- |
| A generator on one thread | 275 µs a call in place of 394, as most of its cost is waking threads. But its lag made 0.29% of calls late in place of 0.17% | no |
| Reading the parts' reports side by side | The merge of 1.7 GB of reports and 377 MB of histories takes 59 s. It was not timed without | yes |

## What we would do next

1. Send a causal site only the records that it can be asked about, and a new voter the rest after it has joined.
2. Hand a player to the generator of the machine that it has come to.
3. Give the busiest cells [lanes](../call-cost/all-cores.md): their loops saturate near 5,000 calls/s on these machines.
4. Run on hosts that steal nothing, at under half load as seen from outside. That is about 3,000 such cores.
