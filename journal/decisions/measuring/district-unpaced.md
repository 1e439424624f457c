# The district, with time to spare again

**Problem.** The release 4ac7e012 was 99.50% on time in the district, and the goal is 99.9%. Since then a presence update needs no second round, [edges pace only when short of CPU](../call-cost/pace-only-when-short.md),
[routes follow the table](../placement/routes-follow-the-table.md), a node that returns is caught up sooner, and a busy node's lanes have threads. This entry has the runs of all that together.

All are single runs on a virtual AMD EPYC of 32 cores. `experiments/late-calls/trial.patch` lists each call, and sorts the late ones.

## The district

`commute` on `far-32-dense-2ms`, with 106,000 players at 16,000 calls/s. 4,800 had their own sockets, where earlier runs had 6,400. All passed their checks. Medians leave out the radio.

| build | length | stolen, % | on time, % | CPU a call, µs | strict write, ms | bounded write | presence update |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9e659eef with the routes, whose [threads never ended](../../bugs/serving/threads-keep-themselves-wanted.md) | 6 min | 0.3 | 98.92 | 1,186 | 10.0 | 11.5 | 10.0 |
| 4ac7e012 | 45 s | 1.4 | 97.06 | 684 | 10.7 | 12.8 | 13.7 |
| **eccdcabe** | 3 min | 0.1 | **99.916** | 686 | 8.9 | 10.2 | 8.9 |
| eccdcabe, with `--radio-p99 20ms` | 20 s | 0.4 | 99.30 | 773 | | | |

The release met a noisy host, so its row overstates the gain. The three minutes were 99.88, 99.92 and 99.95% on time. With the varying radio, 0.05% of calls were out of any design's reach.
Ten minutes, and more seeds, have yet to be played. The first row lost 10,800 calls in two seconds of its fifth minute, which we have not traced.

Each of the 2,479 late calls of those three minutes counts in the first row that fits it:

| | calls |
| --- | --- |
| its cell, or its group's owner, was out | 611 |
| the run's first 2 s | 50 |
| during one of the generator's 4 collections, of about 430 ms | 77 |
| during a collection at its entry or owner; 62 of them, of about 40 ms | 89 |
| in the first 300 ms of another edge's outage | 419 |
| late together with calls at three other entries, within 10 ms | 241 |
| the generator's lag, of about 1 ms | 111 |
| a cold route; a far quorum | 66; 8 |
| none of those. They took 32 ms on average, and a quarter were forwarded writes to teams | 807 |

So collections now cost 0.006 points, and we left the collector alone. In a run on a machine that was 74% busy, each of the generator's made about 500 calls late.

## Under stalls

`steady` on `far-9-dense-2ms` at 3,150 calls/s for 25 s. Each node was stopped by itself for 5% of its time. The later build is the first row's above, at twice the CPU.

| stalls | 4ac7e012 | later | goal |
| --- | --- | --- | --- |
| 0.3 to 5 ms, and one in 50 up to 20 | 98.28 | 99.55 | 99.4 |
| 1 to 30 ms, and one in 100 up to 150 | 96.11 | 96.63 | 96.5 |

## CPU

Two cities of six edges ran at once on the same Xeon cores, in `steady`. With pacing forced on, 28fbde4e took 549 µs a call beside the release's 558. A later build took 426 beside 439, on overloaded cores.
That is 0.98, and **the goal of 0.85 is missed**. [The idle city had less to give](../call-cost/reminders-and-renewals.md) than we thought. Unpaced, a call takes 1.1 to 1.25 times the release's CPU.

## Other scenarios

Five cities ran at once, each on its own cores, with data in memory. The release went first, as the machine's first run, with up to 0.6% stolen. eccdcabe had up to 2.6%.

| on time, % | 4ac7e012 | eccdcabe |
| --- | --- | --- |
| `day --warm` | 99.38 | 99.57 |
| `dither` | 96.31 | 97.62 |
| `hotspot` | 85.1 | 99.50 |
| `commute` on the sparse `far-32`, at 3,000 calls/s | 99.32 | 99.94 |
| `overload` on six cores, shrunk to 45 s: at 12,000 calls/s | 87.6 | 97.6 |
| at 18,000 | 68.0 | 65.0 |
| at 30,000 | 29.1 | **14.6** |

We have not traced the last row, which is worse.

A studio's functions were played only on a machine that other work kept 63 to 89% busy, for 20 s on twelve edges at 3,000 calls/s. The samples were 99.81% on time, Go 99.46% and TypeScript 95.6%. That needs a quiet machine.

## Beside the fifth release

4ac7e012 and `04ba8179` took turns on one 32-core machine, by `experiments/crowd/play` with 6,400 own sockets. Every run passed its check. Each cell has three seeds.

| case | build | on time, % | CPU a call, µs | stolen, % |
| --- | --- | --- | --- | --- |
| the district, 120 s, seeds 78301 to 78303 | 4ac7e012 | 99.03, 99.67, 99.75 | 618, 576, 621 | 0.11, 0.06, 0.13 |
| | `04ba8179` | 99.947, 99.900, 99.779 | 694, 713, 776 | 0.38, 0.09, 0.26 |
| a crowd's `flaky`, 25 s, seeds 78201 to 78203 | 4ac7e012 | 63.7, 89.2, 69.0 | 367, 307, 345 | 0.12, 0.04, 0.09 |
| | `04ba8179` | 97.7, 99.3, 95.4 | 407, 427, 448 | 0.08, 0.23, 1.09 |

The same again with `747ead69`, which has no pacing, later threads, lookouts and backstops. The district for 50 s, with 4,200 own sockets. The first seed met a host that stole much, and both of its runs failed for their generator; the others passed.

| seeds 78401 to 78403 | on time, % | CPU a call, µs | stolen, % | median strict write, bounded write and presence update, without the radio, ms |
| --- | --- | --- | --- | --- |
| 4ac7e012 | 62.0, 99.71, 99.52 | 699, 537, 560 | 33, 0.02, 0.02 | 10.2 to 10.5; 12.1; 13.1 to 13.3 |
| `747ead69` | **0.3**, 99.93, 99.86 | 690, 625, 647 | 53, 0.03, 0.04 | 9.0; 10.5; 9.0 to 9.2 |

On a quiet host a quarter of the late calls are left, for 16% more CPU. With half of the time stolen, the generator ran seconds behind.
