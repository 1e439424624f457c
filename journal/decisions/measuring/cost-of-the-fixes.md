# What the fixes since the second release cost

`replay commute` on `far-32`, as in [the district's method](../../../docs/performance.md#a-district-on-one-machine). The two builds ran in turn on one 32-core machine, on seeds 9501, 9502 and 9503.
There were four such sets, as the fixes came in. Every run passed its check.

| build | on time, % | the nodes' CPU a call, µs | stolen, % |
| --- | --- | --- | --- |
| 4a0f031, first set | 99.53, 99.28, 99.47 | 531, 498, 531 | 0.1, 0.0, 0.1 |
| 7a40892 | 99.56, 99.43, 99.27 | 631, 630, 621 | 0.1, 0.1, 0.0 |
| 4a0f031, second set | 99.70, 99.38, 99.50 | 559, 519, 512 | 0.8, 0.0, 0.0 |
| 8011c6c | 99.36, 98.18, 99.39 | 736, 755, 691 | 0.2, 1.3, 0.2 |
| 4a0f031, third set | 99.03, 99.00, 99.47 | not kept | up to 7.7, 0.1, 0.1 |
| ca71085 | 98.92, 98.57, 99.34 | not kept | up to 0.3, 0.1, 0.1 |
| 4a0f031, fourth set | 99.73, 99.40, 92.02 | 514, 501, 628 | 0.1, 0.0, 22.2 |
| 424b7f3 | 99.40, 90.42, 99.10 | 653, 664, 694 | 0.1, 6.9, 0.6 |

A call takes 32 to 45% more CPU, and the share on time is lower in all three pairs of the second set, mostly by queueing. No call of that set was refused.
Of the third set only the progress lines were kept, so its shares are those after 55 to 59 of the 60 s.
In the fourth, a busy host spoiled one run of each build. In the other runs a call takes about 30% more CPU. The p99 of a call whose owner was out was 90 and 95 ms, against 205 and 176. No call was refused.

A fifth set looked for a new wait behind that p99, by halving the players and the rate. There is none: at half the load the builds differ little, and at the full load both vary widely. So it is queueing, which the added CPU makes worse.

| build | calls a second | on time, % | CPU a call, µs | p99 with the owner out, ms |
| --- | --- | --- | --- | --- |
| 4a0f031 | 8,000 | 99.90, 99.92, 99.94 | 673, 657, 616 | 62, 59, 64 |
| 097e661 | 8,000 | 99.92, 99.89, 99.91 | 743, 865, 805 | 61, 62, 75 |
| 4a0f031 | 16,000 | 99.41, 98.80, 99.41 | 536, 595, 532 | 124, 103, 229 |
| 097e661 | 16,000 | 99.24, 97.31, 99.18 | 690, 762, 704 | 142, 400, 240 |

A sixth set followed the later fixes. Every run passed its check, and no call was refused.

| build | calls a second | on time, % | CPU a call, µs | p99 with the owner out, ms |
| --- | --- | --- | --- | --- |
| 4a0f031 | 16,000 | 99.67, 99.45, 99.65 | 532, 515, 472 | 93, 95, 161 |
| f0f9214 | 16,000 | 99.20, 98.99, 99.30 | 694, 663, 613 | 107, 117, 176 |

A seventh, on seeds 9601 to 9603, followed [the wait for a second buddy](../../bugs/causal/two-of-five-disks-lose-saved-causal-write.md). Again every run passed its check, and no call was refused.

| build | stolen, % | on time, % | CPU a call, µs | p99 with the owner out, ms |
| --- | --- | --- | --- | --- |
| 4a0f031 | 0.2, 0.3, 0.0 | 99.45, 99.80, 99.63 | 584, 543, 479 | 149, 75, 68 |
| 92dc8aa | 0.4, 1.5, 0.1 | 98.93, 99.56, 99.62 | 776, 719, 637 | 207, 88, 91 |

The rise in CPU was not profiled or split. Three fixes are known to add to every call or write: [the reset of a guest's memory](../../bugs/functions/memory-leaks-between-calls-on-huge-pages.md),
[the exact index of ends](../../bugs/serving/deleted-keys-pass-group-limit.md), and [the followers' check of each update](../../bugs/disks/wrong-checksum-reaches-every-replica.md), which came between the two sets.
Each bug's entry says what its fix costs in service.
