# A sync can wait while its caller does

## The problem

We had put the town's "queueing" down to its cores. Then we moved the data into memory, and changed nothing else. `commute`, seed 503, 120 s, in turn on one 32-core machine:

| data | stolen | on time | strict writes late, with no outage near | syncs over 2 ms | the machine idle |
| --- | --- | --- | --- | --- | --- |
| on the disk | 2% | 99.33% | 0.92% | 33% | 28% |
| in memory | 0 | 99.86% | 0.10% | 0.01% | 50% |
| on the disk | 0.1% | 99.75% | 0.24% | 23% | 32% |

The 105 nodes asked one disk for 21,000 syncs a second. That made syncs slow, and with the kernel's workers it took a fifth of the machine.
Yet 21,000 is about the least for those calls: three for each strict or bounded write, and two for each causal one. A node makes 200 a second, so few are shared by chance.

## Time to spare

A commit waits for the farthest seat of the nearest quorum, about 6.6 ms away. The owner's own sync is done some 6 ms before it is needed, and that of its twin, 1.5 ms away, 5 ms before.
A site waits for its buddy in the same way. So three syncs of five can start later at no cost, and any other sync on that node meanwhile covers them.

| option | verdict |
| --- | --- |
| A fixed window before every sync | It adds its length to every write, and most where there is no delay to hide it in. Measured below |
| The owner tells each seat how long it may take | Exact, but a new wire version. Not built |
| **Each seat works out its spare time from the round trips that it knows** | A wrong estimate costs 5 ms at most. Where nodes are under 1.5 ms apart, nothing is put off |

Runs differ more than designs do, so every node changed its grace each 2 s within one run (`experiments/sync-grace`). Late calls leave out an outage's start.

| share of the spare time used | town, 150 s: the disk's writes a second | late | a write at p99, ms | one metro on 16 shared cores, 90 s: late | p99 |
| --- | --- | --- | --- | --- | --- |
| none | 45,000 | 0.52% | 29.5 | 0.18% | 26.9 |
| two thirds | 35,000 | 0.43% | 28.6 | 0.12% | 26.1 |
| **all, up to 5 ms** | 33,200 | 0.35% | 28.0 | 0.18% | 27.0 |

The metro, which came first, chose two thirds, and the town chose all. We went by the town. A window on top of that, for the syncs that have no time to spare too, lost in a second town run:

| window | the disk's writes a second | late | a write at p50, ms |
| --- | --- | --- | --- |
| **none** | 31,800 | 0.24% | 20.2 |
| 0.75 ms | 28,000 | 0.31% | 20.8 |
| 1.5 ms | 24,800 | 0.25% | 21.3 |

With two thirds, at 5,000 calls/s, the metro's syncs fell from 7,240 a second to 5,460. The nodes' own CPU did not: 1,156 and 1,162 µs a call. A sync that finds no company costs a timer's wake-up.
The hedge allows a near seat its grace, so it finds a dead twin up to 5 ms later than it did.

## Large writes

We had [dismissed pacing](sync-steps.md#what-didnt-help) after a trace of one second. A trace of minutes showed what that missed: a log that doubles writes up to 16 MiB at once, just when load has risen,
and a layer reaches Pebble's log as one write of up to 8. A sync that met one took 8 to 18 ms. Both now go out 256 KiB at a time. The worst sync of a second store meanwhile, median of 27:

| during | at once | in pieces |
| --- | --- | --- |
| a log's growth by 8 MiB | 5.4 ms | 0.9 ms |
| a commit of 6 MB | 4.7 ms | 1.9 ms |

## The disk's core

What was left came in bursts on the busiest nodes: a run of turns of 10 to 40 ms each, for a fifth of a second. Of 607 samples of one node during such turns, 338 were in interrupts, most of them the disk's.
The disk has one queue, so one core takes them all, and a sync's end draws the node's thread there. A thread that then falls behind never sleeps, and so is never placed again.
We had [tried leaving that core](../measuring/town-accounting.md#wrong-guesses), and dropped it as noise. Changing each 2 s, for 150 s, in town:

| kept off that core | late | in the median 2 s | a write at p99, ms |
| --- | --- | --- | --- |
| nothing | 0.52% | 0.20% | 29.5 |
| **the nodes** | 0.22% | 0.08% | 27.1 |
| the generator too | 0.26% | 0.08% | 27.5 |

`tagalong up` now does so on a machine of 16 cores or more. This mends the test machine, and does nothing for a node that has its own.

## Wrong guesses

- That the cores were the limit, and then that the bursts were the collector or the making of huge pages. A trace of each put them at other times.
- That a mean over rounds of 5 s could tell scheduler settings apart. One stall of the host outweighs them; the median window doesn't feel it.
