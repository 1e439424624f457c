# The district, beside the third release

Each change to the district's CPU and lateness was timed on a few cores, and has its own entry. This one has what they came to together, on a 32-core machine with nothing else to do.
The command is that of [the manual](../../../docs/performance.md#a-district-on-one-machine), for 60 s, and the builds took turns. Each build played with its own generator, and the new one wakes less, which spares the nodes a little too.

| seed | build | stolen, % | on time, % | nodes; generator, µs a call | p99 with the owner out, ms | moves | MB copied |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32003 | 303564ee | 0.0 | 99.53 | 737; 298 | 101 | 9,940 | 69 |
| | 7e58a44a | 0.0 | 99.55 | 424; 152 | 95 | 9,053 | 56 |
| 32401 | 303564ee | 5.4 | 96.49 | 883; 352 | 164 | 13,589 | 96 |
| | 996df901 | 0.0 | 99.38 | 522; 206 | 52 | 4,021 | 63 |
| 32402 | 303564ee | 0.1 | 99.43 | 732; 307 | 132 | 8,762 | 84 |
| | 996df901 | 0.0 | 99.86 | 500; 175 | 50 | 3,655 | 52 |
| 32403 | 303564ee | 0.8 | 97.39 | 846; 338 | 362 | 13,796 | 136 |
| | 996df901 | 0.0 | 99.78 | 533; 187 | 60 | 6,637 | 70 |

Two more pairs with 7e58a44a had 6 to 46% stolen. The release was then at most 20% on time, and the new build 87% once, and once [lost its replies](generator-on-a-beat.md#a-beat-that-never-ended).

**CPU was traded back for time.** 7e58a44a always paced, and took 0.58 of the release's CPU, but was no more often on time: pacing had added 2 ms to each write, and a third of births were late.
Shorter dozes for clients, none after a bid, and the short cut for more writes won that back. With those and the lane boundary, the ratio is 0.68 in the one pair whose hosts were alike, and frames a call rose from 2.7 to 3.1.
[The short dozes cost most](what-pacing-buys.md).

Two things got worse. New causal sites took 37 to 42 MB, which was most of what was copied, and [has been mended](../storage/sites-for-passers-by.md). And 21,000 to 73,000 replicas were evicted in the minute, against 5,000 to 13,000,
probably because the history now takes a quarter of their budget. That [costs no CPU to speak of](../storage/long-run.md#the-whole-district).

One caller of `bench counter/skewed/socket` got 1,837 to 1,939 calls/s before those runs, against the release's 1,427 to 1,753. On a disk that others used it had seemed slower, with a write's p99 of 4 to 6 ms.
A bisection led to a commit of the changelog: by then the release had that p99 too.

## A studio's functions

At 769a5155, the Go and the TypeScript city of the manual ran at once on ten cores each, beside other runs on the same disk. Go was 85.0, 95.2 and 89.8% on time, and TypeScript 74.7, 84.8 and 79.3%, with 5, 0.4 and 2.8% stolen.
Go with `--unbounded` followed on twenty cores, and had 96.0, 95.5 and 97.0% with nothing stolen, although it costs half as much again. So the cores or the disk were probably the limit, and not the functions. That was not traced.

## With lanes

A minute of the district on new seeds, `303564ee` and `507b91b4` in turn on one machine. Each cell gives them in that order.

| seed | 43101 | 43102 | 43103 |
| --- | --- | --- | --- |
| stolen, % | 9.3, 1.3 | 1.9, 0.2 | 0.3, 0.0 |
| on time, % | 96.64, 98.15 | 99.41, 99.87 | 98.87, 99.34 |
| nodes' CPU a call, µs | 853, 639 | 810, 560 | 767, 531 |
| generator's, µs | 332, 235 | 322, 191 | 313, 177 |
| copied, MB | 101, 57 | 68, 36 | 94, 46 |
| moves | 9,332, 6,964 | 8,236, 3,537 | 13,027, 4,280 |
| verdicts | 521, 979 | 281, 204 | 516, 306 |

CPU is 0.69 to 0.75 of the release's, so no less than before lanes. The third seed puts a busy cell out, which made half of its late calls. The first seed's 979 verdicts are not traced.
