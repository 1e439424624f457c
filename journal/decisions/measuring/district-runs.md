# The same district, on hosts of every temper

We wanted to know what the work since `da3cb78` had gained, and which figure to publish. This entry has every run made for that, the spoiled ones too.

## On one machine

The command is in [the docs](../../../docs/performance.md#a-district-on-one-machine); `experiments/district/play.sh` runs it with one build's nodes and another's generator.
Both sides had the newer generator, since the old one leaves births out. In the order run, on two 32-core machines:

| build | seed | stolen, % | on time, % | without births | cell that is out | worst 10 s | verdicts | CPU a call, µs | largest edge, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `da3cb78` | 8301 | 37.2 | 40.55 | 40.65 | 20.7 | 0.01 | 686 | 689 | 545 |
| `8dd8921` | 8301 | 20.2 | 90.40 | 90.61 | 71.1 | 75.26 | 600 | 641 | 702 |
| `da3cb78` | 8302 | 10.4 | 98.31 | 98.55 | 93.2 | 94.31 | 238 | 723 | 525 |
| `8dd8921` | 8302 | 0.2 | 99.51 | 99.75 | 98.3 | 98.84 | 316 | 562 | 605 |
| `da3cb78` | 8303 | 2.5 | 99.36 | 99.60 | 96.2 | 98.44 | 339 | 650 | 561 |
| `8dd8921` | 8303 | 0.1 | 99.66 | 99.91 | 97.9 | 99.48 | 350 | 535 | 569 |
| second machine: `63a6e66` | 8301 | 0.9 | 99.06 | 99.07 | 94.4 | 98.07 | 1,116 | 644 | 892 |
| `da3cb78` | 8302 | 2.6 | 99.30 | 99.54 | 96.3 | 98.61 | 239 | 709 | 538 |
| `63a6e66` | 8302 | 0.1 | 99.91 | 99.91 | 98.8 | 99.82 | 266 | 547 | 869 |
| `63a6e66` | 8303 | 0.6 | 99.75 | 99.76 | 96.3 | 99.04 | 429 | 618 | 935 |

Every run passed its check. `8dd8921` has the bid and paced turns, but not minted names.

We had guessed that taking turns would cancel the host. It didn't: the first host calmed down run by run, so each pair flatters the later build.
The old build also had more stolen in every pair. That may be its own doing, as it wakes more cores, but we have not shown it.
So the docs give each run with its stolen share, and no median or ratio.

Three things got worse, and none is traced:

- The largest edge holds about 300 MiB more than at `8dd8921`. The collector let the heap grow further, and these runs show no clear gain from it: queueing made 440 calls late in place of 1,650 on one seed, and 1,181 in place of 322 on another. `3809a04` took that back.
- Seed 8301 had 1,116 verdicts with only 0.9% stolen. At `8dd8921`, with a fifth stolen, one takeover stalled a group for 7.1 s.
- The slowest calls at saturation, below.

Later, `0ae75c0` and `8df51d8` took turns on a third machine, each with its own generator. Seeds 9501, 9502 and 9503:

| build | stolen, % | on time, % | cell that is out | late: own cell out | late: queueing | p50, ms | CPU a call, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0ae75c0` | 2.8, 0.1, 0.1 | 99.17, 99.23, 99.16 | 94.6, 97.3, 93.3 | 1,622, 2,244, 2,822 | 4,753, 4,385, 3,961 | 19.7, 19.5, 19.3 | 635, 589, 580 |
| `8df51d8` | 0.7, 0.1, 0.4 | 99.50, 99.14, 99.33 | 95.3, 92.8, 92.9 | 1,706, 5,598, 2,970 | 2,400, 1,835, 2,469 | 20.3, 20.3, 20.1 | 543, 539, 540 |

Queueing halved, and a call costs 7% less where nothing was stolen. But the median rose by 0.7 ms, and one seed's outages made more than twice as many calls late.
We suspect that edges now pace their turns during a neighbour's long outage, and have not traced it.

## A machine for each node

35 machines of 4 cores, `commute` for 90 s. Rows between the lines shared their machines.

| build | seed | most stolen, % | on time, % | without births | cell that is out | CPU a call, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `f0eec50` | 7101 | 15.1 | 98.80 | 99.05 | 89.1 | 750 |
| `da3cb78` | 7101 | 14.6 | 98.68 | 98.93 | 93.8 | 774 |
| | | | | | | |
| `46b0536` | 7101 | 19.9 | 95.88 | 96.11 | 83.1 | 744 |
| | | | | | | |
| `eaf308d` | 7301 | 15.8 | 97.79 | 97.82 | 85.0 | 737 |
| `da3cb78` | 7301 | 19.4 | 95.54 | 95.77 | 77.5 | 813 |
| `df3cd17`, 71,937 players with their own sockets | 7302 | 19.7 | 94.41 | 94.45 | 67.3 | 882 |
| | | | | | | |
| `8df51d8`, for 60 s | 9601, 9602, 9603 | 25.6 | 97.47, 97.67, 95.56 | | 81.2, 85.3, 78.2 | 814, 809, 776 |

## Saturated

`tagalong bench counter/… --duration 3s`: thousand calls a second, and a write's p99 in ms. The first two builds took turns on one machine.

| case | `da3cb78` | `e38b0d3` | `63a6e66` |
| --- | --- | --- | --- |
| `skewed/http` | 53, 37, 46; p99 58-72 | 49, 48, 55; p99 58-75 | 44; p99 147 |
| `skewed/socket` | 79, 51, 64; p99 41-53 | 50, 59, 70; p99 63-91 | 52; p99 173 |
| `uniform/socket` | 76, 59, 69; p99 49-56 | 50, 56, 65; p99 75-82 | 38; p99 273 |
| `hot/socket` | 63, 49, 51; p99 29-37 | 53, 61, 39; p99 82-122 | 53; p99 176 |

On a third machine `da3cb78` and `315ce39` took turns. Skewed: 73, 85, 78 against 63, 83, 74. Uniform: 71, 79, 82 against 55, 77, 69.
The later build was behind in all six pairs. After `3809a04`, on a busy machine and for 4 s, it was ahead: skewed 67, 66, 67, 77 (p99 44-75) against 59 and 54 (p99 54-73).

The run of 39 refused 105,038 calls: the node took a closed loop of 1,024 callers for [overload](../overload/overload.md). The count at which it does so has been raised since.

## Against the floor

A skeleton that does only what a call can't avoid, and is not part of this project, took turns with `63a6e66`. This is one round, with 1,000 players' sockets at each edge.

| | skeleton | Tagalong | ratio | goal |
| --- | --- | --- | --- | --- |
| CPU a call, 12 edges at 500 calls/s, µs | 154 | 388 | 2.5; it was 3.6 at `da3cb78`, on another machine | 1.5 |
| p99 without the radio, ms | 15.1 | 12.3 | | 18 |
| one edge's peak on one core, calls/s | 40,800 | 24,200 | 0.59 | 0.65 |
| on four cores | | 25,800 | 0.63 | 2.1 |

Four earlier tries gave no figure, since we had allowed them too little time to start.

## Beside newer peers

etcd 3.7.5 and NATS 2.15.3, with three nodes on four cores. The generator is not in the project, so this can't be repeated from it. Closed loops lasted 3 s, and the open one 6 s.

Median (range) of three rounds, with Tagalong at `e38b0d3`. NATS finished only one; the other two ended in an error that was not kept.

| | Tagalong | etcd | NATS |
| --- | --- | --- | --- |
| thousand calls/s, skewed | 49 (42-55) | 27 (25-28) | **65** |
| uniform | 49 (38-54) | 30 (28-31) | **57** |
| one key | 48 (43-49) | 30 (26-30) | **75** |
| thousand new keys/s | 10.4 (6.9-11.3) | 11.0 (10.2-11.1) | **17.6** |
| µs of CPU a call, skewed | 72 (65-83) | 137 (133-144) | **54** |
| µs of CPU a call at 2,000/s | **434** (407-465) | 1,504 (1,477-1,509) | 1,034 |
| write p50 at 2,000/s, ms | **1.1** (1.0-1.3) | 2.4 (2.2-2.6) | 2.1 |
| write p99 at 2,000/s, ms | **2.8** (2.4-4.7) | 7.3 (7.0-8.2) | 5.0 |
| read p99 at 2,000/s, ms | 1.6 (1.3-2.5) | 8.8 (7.8-9.1) | **1.1** |

Round by round, Tagalong serves 1.3 to 2.2 times etcd's calls, which misses the goal of three times. It serves 0.6 to 0.9 times NATS's.
