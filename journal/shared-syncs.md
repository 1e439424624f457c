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
| A fixed window before every sync | It adds its length to every write, and most where there is no delay to hide it in. Not built |
| The owner tells each seat how long it may take | Exact, but a new wire version. Not built |
| **Each seat works out its spare time from the round trips that it knows** | A wrong estimate costs 5 ms at most. Where nodes are under 1.5 ms apart, nothing is put off |

One far metro at 7,500 calls/s on 16 cores, with every node changing its grace each 2 s (`experiments/sync-grace`), for 90 s. Other jobs shared the disk.

| share of the spare time used | the disk's writes a second | late, outside an outage's start | a write, ms: p50 | p99 |
| --- | --- | --- | --- | --- |
| none | 24,300 | 0.18% | 20.2 | 26.9 |
| **two thirds** | 18,500 | 0.12% | 20.0 | 26.1 |
| all | 17,400 | 0.18% | 20.0 | 27.0 |

TOWNROT

At 5,000 calls/s the metro's syncs fell from 7,240 a second to 5,460. The nodes' own CPU did not: 1,156 and 1,162 µs a call. A sync that finds no company costs a timer's wake-up.
The hedge allows a near seat its grace, so it finds a dead twin about 3 ms later than it did.

## Large writes

We had [dismissed pacing](sync-steps.md#what-didnt-help) after a trace of one second. A trace of minutes showed what that missed: a log that doubles writes up to 16 MiB at once, just when load has risen,
and a layer reaches Pebble's log as one write of up to 8. A sync that met one took 8 to 18 ms. Both now go out 256 KiB at a time. The worst sync of a second store meanwhile, median of 27:

| during | at once | in pieces |
| --- | --- | --- |
| a log's growth by 8 MiB | 5.4 ms | 0.9 ms |
| a commit of 6 MB | 4.7 ms | 1.9 ms |

## Wrong guesses

- That the cores were the limit. We tuned the scheduler, though half of the samples in long turns were the disk's interrupts.
- That using all of the spare time would be best. It saves little more, and then each write waits for the slowest of three syncs, not for one.
