# The fourth release's figures

## The problem

The manual quoted many builds. It should give one release, so we measured again what we could, and [moved the rest](older-figures.md). We also asked whether anything is worse than in the third release, 303564ee.
All runs were on virtual machines of 32 cores. Those that finished passed their checks, unless it says otherwise.

## The district for ten minutes

[The manual](../../../docs/performance.md#a-district-on-one-machine) has the command. The goal is 99.9% on each of three new seeds, with no minute under 99.7%.

At 6bd6508a, seed 43401 was **99.639%** on time, with 0.1% stolen. Its minutes were 98.98, 99.35, 99.72, 99.75, 99.92, 99.81, 99.91, 99.75, 99.88 and 99.32.
A call took 543 µs in the nodes (521 to 553 by minute) and 180 in the generator. It copied 600 MB and made 6,017 moves a minute, and the p99 with the owner out was 129 ms.
Late calls: queueing 20,235, own cell out 6,500, the generator 4,348, owner out 2,126, cold route 1,263, far quorum 1,093.

At 13aea227, seed 46101 was also **99.639%** on time, by chance, with 0.2% stolen. **The goal is missed.** Seeds 46102 and 46103 were not played, and nor was a run of 20 minutes.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| on time, % | 98.876 | 99.721 | 99.925 | 99.710 | 99.805 | 99.851 | 99.818 | 99.851 | 99.081 | 99.753 |
| the nodes' CPU a call, µs | 599 | 529 | 507 | 502 | 526 | 555 | 550 | 552 | 573 | 545 |
| frames a call | 3.25 | 2.98 | 2.96 | 3.04 | 3.09 | 3.12 | 3.13 | 3.12 | 3.23 | 3.28 |

A call took 544 µs in the nodes and 189 in the generator. Those are 0.71 and 0.63 of an earlier run of 303564ee, which did not take turns with this one; the goal is 0.55.
It copied 531 MB and made 6,098 moves a minute. The p99 with the owner out was 92 ms, the longest stall 374 ms, and the largest edge's peak 1,206 MiB.
Late calls: queueing 21,528, own cell out 6,833, the generator 2,800, owner out 2,025, cold route 1,558, far quorum 820, wrong place 151. Minutes 1 and 9 had 57% of them.
So the work between the two commits shows no gain in the share on time, or in CPU.

## Beside the third release

The new build is d766eeff. [The manual](../../../docs/performance.md#other-scenarios) has the commands. The small cities did not take turns: both builds ran at once, each on half of the cores, with data in memory. The halves were swapped for the second round.
Each cell has seeds 46201, 46203 and 46205. In the first round the host stole 54 to 55% from `dither`, 44% from `day` and 8% from `hotspot`, and neither build's `overload` ended in the 170 s that we allowed. The other rounds lost 0.2% at most.

| | 303564ee | d766eeff |
| --- | --- | --- |
| `dither`, % on time | 23.64, 98.80, 98.92 | 33.04, **98.59, 98.47** |
| its moves | 2,173, 2,645, 2,411 | 1,970, 2,487, 2,341 |
| `day --warm`, % on time | 49.69, 99.39, 99.37 | 62.10, 99.37, 99.54 |
| `hotspot`, % on time | 78.62, 98.31, 97.63 | 79.47, 99.44, 99.65 |
| its CPU a call, µs | 411, 313, 328 | 404, 269, 255 |
| its edge's peak memory, MiB | 385, 439, 377 | **696, 694, 773** |
| its takeovers | 0, 0, 0 | **3,377**, 0, 0 |
| `overload`, the last two seeds: % on time in all | 67.18, 69.58 | 81.42, 86.53 |
| in time a second, of 12,000 | 10,930, 11,047 | 12,014, 12,088 |
| of 18,000 | 9,747, 10,541 | 17,241, 17,867 |
| of 30,000 | 6,375, 7,837 | 11,946, 16,602 |
| back to normal after that, s | 0.7, 0.3 | 1.0, 0.0 |
| quiet players beside a noisy group, % | 99.897, 99.957 | 99.995, 99.990 |
| beside a noisy function | 83.85, 80.34 | 95.43, 94.60 |
| beside a noisy player | 99.17, 99.45 | 99.40, 99.91 |
| its takeovers | 6, 14 | **895, 46** |
| its largest edge's peak memory, MiB | 353, 387 | **483, 523** |

The figures in bold are worse, and we did not trace why. Those runs passed their checks, and [a later one on a single core](../overload/crowd-in-an-outage.md) showed no wrong answer or stuck group either. Its edge peaked at about 750 of its 2,048 MiB.

`commute` on the sparse `far-32`, with the district's load for 25 s and seed 46202, ran once for each. The old build was 97.01% on time at 822 µs a call and 805 MiB, and the new 99.25% at 503 µs and 1,036 MiB. But the host stole 4.4% from the old and nothing from the new.

`tagalong bench` took turns, on a disk, after each round:

| thousand calls/s (write p99, ms) | 303564ee | d766eeff |
| --- | --- | --- |
| `counter/skewed/socket` | 32.5 (206), 59.0 (82), 51.5 (142) | 36.2 (77), 68.8 (56), 62.7 (90) |
| `counter/uniform/socket` | 36.6 (116), 55.1 (83), 52.5 (91) | 46.0 (100), 64.4 (52), 65.7 (49) |
| `counter/skewed/http` | 32.9 (276), 42.5 (114), 36.4 (187) | 34.6 (175), 45.7 (85), 44.7 (193) |

## A studio's functions

One run each at d766eeff, with seed 46301 and nothing stolen. No call was refused.

| | on time, % | CPU a call, µs | late: own cell out | owner out | queueing | other |
| --- | --- | --- | --- | --- | --- | --- |
| the samples | 99.750 | 478 | 509 | 160 | 157 | 100 |
| Go | 99.319 | 846 | 1,207 | 228 | 792 | 293 |
| TypeScript | 99.431 | 947 | 954 | 206 | 699 | 248 |

Our time limit cut off a first run of Go with `--unbounded`, which gave nothing. A second, at 13aea227, was 99.131% on time at 1,175 µs a call, and its other methods 99.617%.
A run of 40 s on twelve cores of a shared machine, of a slightly earlier build, used 10.7 of them and had only 62% of the other methods' calls on time. Its check was interrupted.

## Other systems

| thousand calls/s (p99, ms), by round | skewed | uniform |
| --- | --- | --- |
| d766eeff | 24.6 (154), 45.7 (85), 49.6 (73) | 34.8 (80), 43.5 (110), 47.2 (68) |
| etcd 3.4.16 | 17.5 (120), 23.7 (85), 23.5 (90) | 16.4 (125), 22.9 (95), 22.1 (93) |
| 13aea227, on another machine | 34.5 (155), 37.7 (165) | 37.9 (73), 43.5 (67) |
| NATS 2.15.3, in turn with that | 54.5 (64), 60.3 (62) | 49.6 (60), 49.7 (66) |
