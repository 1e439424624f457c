# What grows in a long run

**Problem.** CPU a call should stay within 5% of a run's second minute. [An earlier run](store-misses.md#a-long-run) rose by 18%, and only a third of that was traced.

`commute --size lanternfield --players 10000 --rate 1500 --duration 20m --own-sockets 1000 --sample 0.02` on `far-6-dense-2ms`, on four cores of a shared machine, with a profile of each minute.
Records [last ten minutes](../../bugs/serving/short-lived-records-refuse-late-calls.md). Builds and tests shared the cores in minutes 4 to 7 and 14. These are the first 19 minutes of one run.
The generator does the same work in each minute, so its CPU shows the machine's drift. *Scaled* is the nodes' CPU over the generator's, against minute 2.

| minute | stolen, % | nodes, µs a call | generator | scaled | frames a call | store, % of the nodes | compactions | forgetting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1.2 | 760 | 376 | 0.99 | 3.5 | 6.5 | 0.4 | 0.0 |
| 2 | 0.9 | 729 | 356 | 1.00 | 3.5 | 6.0 | 0.1 | 0.0 |
| 3 | 1.8 | 739 | 357 | 1.01 | 3.6 | 6.8 | 0.4 | 0.0 |
| 4 | 0.2 | 712 | 340 | 1.02 | 3.6 | 6.7 | 0.1 | 0.0 |
| 5 | 0.4 | 764 | 354 | 1.05 | 3.7 | 7.7 | 1.9 | 0.0 |
| 6 | 0.1 | 680 | 334 | 0.99 | 3.7 | 6.7 | 0.2 | 0.0 |
| 7 | 1.0 | 735 | 353 | 1.02 | 3.9 | 6.7 | 0.5 | 0.0 |
| 8 | 0.9 | 752 | 350 | 1.05 | 3.6 | 7.1 | 1.2 | 0.0 |
| 9 | 0.8 | 820 | 388 | 1.03 | 3.6 | 7.2 | 1.6 | 0.0 |
| 10 | 1.8 | 788 | 379 | 1.02 | 3.8 | 7.4 | 1.6 | 0.0 |
| 11 | 2.8 | 799 | 388 | 1.01 | 3.6 | 6.3 | 0.0 | 1.0 |
| 12 | 1.1 | 844 | 411 | 1.00 | 3.7 | 8.8 | 2.0 | 1.2 |
| 13 | 0.3 | 713 | 331 | 1.05 | 3.7 | 7.6 | 0.4 | 1.2 |
| 14 | 0.2 | 707 | 325 | 1.06 | 3.7 | 8.1 | 0.0 | 1.5 |
| 15 | 0.6 | 740 | 340 | 1.06 | 3.7 | 8.7 | 1.1 | 1.3 |
| 16 | 0.1 | 685 | 331 | 1.01 | 3.8 | 7.6 | 0.1 | 1.3 |
| 17 | 1.1 | 794 | 362 | 1.07 | 3.7 | 10.3 | 3.3 | 1.2 |
| 18 | 1.2 | 741 | 351 | 1.03 | 3.6 | 9.3 | 1.3 | 1.5 |
| 19 | 0.3 | 745 | 365 | 1.00 | not taken | 7.6 | 0.0 | 1.4 |

**On this slice, from minute 11 the mean is 3.3% above minute 2 when scaled, and 3.2% unscaled. Single minutes miss the aim:** the worst is 7% above, or 16% unscaled.

| suspect | finding |
| --- | --- |
| Forgetting records | Nothing for ten minutes, and then 1.3% |
| Compactions | 0.9% on average, in waves. Minute 2 has hardly any |
| Seats that are read back from disk | [A paused edge dropped its idle groups](../../bugs/serving/pause-drops-idle-groups.md). This run has the fix, and 0 evictions; the one before it had 104,627 |
| The heap | The collector's goal grows by a third, but collecting stays under 1% |
| Copies and sites | Between about 480 and 650 throughout |
| Moves, takeovers and placement | 4 to 5% throughout |

## The whole district

**That slice hid a part.** It has six edges, so a traveller is never far from any group. The manual's district ran for ten minutes on ef2ef1d6, once on one 32-core machine (seed 32501) and once on seven machines.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| one machine: on time, % | 99.13 | 99.90 | 99.88 | 98.80 | 99.68 | 99.75 | 99.56 | 99.65 | 99.76 | 99.85 |
| nodes, µs a call | 441 | 471 | 513 | 579 | 600 | 611 | 619 | 636 | 636 | 645 |
| seven machines: nodes, µs a call | 527 | 503 | 523 | 542 | 561 | 586 | 586 | 573 | 566 | 567 |
| frames a call | 2.67 | 2.55 | 2.67 | 2.71 | 2.80 | 2.85 | 2.95 | 2.90 | 2.83 | 2.75 |
| copies and sites, thousands | 4.5 | 4.8 | 5.2 | 5.7 | 5.8 | 6.1 | 6.2 | 6.2 | 6.2 | 5.9 |

The first had 99.595% on time. Its stolen time rose from 0.2 to 3.4%. Of its 40,096 late calls, 26,652 queued, 5,020 were the generator's lag and 4,523 were in a cell that was out.
It made 6,398 moves a minute and 160,000 evictions, and its largest node took 1,112 MiB. It copied 850 MB: 500 for new sites, and 231 for new seats.
The second had 95.5% on time, with one machine that lost 29% of its time. Its profiles are of minutes 2 and 9.

| suspect | finding, on seven machines |
| --- | --- |
| More sites, and so more frames | Updates a call rise by 9%, and calls between nodes by a fifth. [Most new sites were useless](sites-for-passers-by.md) |
| Compactions | From 0.6 to 1.6% of the profile |
| Seeks of Pebble | From 1.2 to 1.6% |
| The collector | From 0.3 to 0.9% |
| Evictions | They fall, from 0.018 to 0.007 a call |
| Forgetting records | Few are old enough |

The load itself isn't level: nobody travels at first, and the commuters end far from their teams.

**Much of the rise on one machine was probably its host's.** In [a second run on seven machines](../measuring/rungs.md), CPU followed the stolen time, and was level for six minutes.
We also played the whole commute in 105 s, on 24 edges. With under 1% stolen and 3.1 to 3.4 frames a call, its eighths took 478 to 622 µs a call in the nodes, and 152 to 214 in the generator. The ratio stayed within 2.9 and 3.2.
So the report now gives the generator's CPU for each minute too. The ten minutes have yet to be run again.

## Settings that gained nothing

We kept 16 layers of a real edge, from a build whose records lasted 68 s, and played them into a store with scans of the slots that they touched.
One run each; like runs differed by about a tenth.

| | ms of CPU a layer | µs a scan | MB written | MB stored |
| --- | --- | --- | --- | --- |
| **as it is** | 96 | 45 | 126 | 76 |
| a base level of 8 MiB, not 64 | 121 | 44 | 312 | 80 |
| no compression | 81 | 45 | 118 | 119 |
| that, and level 0 compacted at half the depth | 123 | 37 | 223 | 81 |
| no compression, and index blocks of 256 KiB | 72 | 40 | 118 | 119 |

Over 11 layers, MinLZ in place of Snappy and blocks of 8 KiB each changed the CPU by 5%. The best row would save under half a percent of the nodes' CPU, and costs disk.

A seventh of a layer's entries are deletions in the index of expiries, and about half of those are of keys that Pebble never had. Leaving them out would save some 0.1%, and was not built.
