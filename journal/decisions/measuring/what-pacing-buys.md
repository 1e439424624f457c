# What each rule of pacing costs, and buys

**Problem.** [The district's CPU](cheaper-and-sooner.md) went from 0.58 to 0.68 of the release's while its lateness was mended, and the aim is 0.55. The sparse `far-32` had also got worse than in the release, and we blamed [the dearer moves](../placement/fewer-moves.md).

Variants took turns of 0.4 s in one running city (`experiments/paced-turns/turns.patch`), in `commute` at 400 to 500 calls/s an edge, on twelve cores of a shared machine. Each table is one run of 80 to 120 s.
CPU is good to about 2%. *Late* and *close* are the percentages of calls over 30 and 28 ms, without the best and the worst fifth of the turns. So they leave out stalls, and the starts of outages. Differences of a third in *late* may be noise.

## The dense city

| `far-16-dense-2ms` | CPU | frames a call | late | close | verdict |
| --- | --- | --- | --- | --- | --- |
| as it was | 1 | 3.45 | 0.04 | 0.12 | |
| [clients end no doze](../call-cost/clients-end-a-gap.md) | 0.91 | 3.20 | 0.11 | 0.43 | No: that alone would miss 99.9% |
| a short cut asks no extra seat | 0.96 | 3.21 | 0.16 | 0.43 | No |
| a bid unpaces its nodes for 12 ms, not 200 | 0.97 | 3.39 | 0.07 | 0.23 | For its voters only |
| reads take hardly any short cut | 0.98 | 3.45 | 0.02 | 0.11 | No: it touches one call in seventy, so the gain is noise |
| a short cut's acks and its second answer wait for other frames | 0.99 | 3.35 | 0.05 | 0.13 | No: that answer is all that an entry gets if a seat can't reach it |
| edges pace from half the load | 0.99 | 3.36 | 0.09 | 0.29 | No |

The first three rows come to 0.85, which is the way from 0.68 back to 0.58. Each makes calls late. Two parts of them don't:

- The extra seat was at times the regional, 20 ms away. A far seat is now asked only if its vote could reach the entry before the quorum's.
- A bid's voters are rung anyway. They now leave no gap for 6 ms.

On `far-18-dense-2ms`, those two with fewer short cuts for reads and a waiting second answer took 0.97 of the CPU, with 0.05 late and 0.18 close against 0.05 and 0.19.
The regionals' turns fell by a quarter, and the edges' by 7%. The two were not timed alone; we put them at 2%. **So the aim of 0.55 is missed.**
To hurry 2 ms sooner, in place of clients ending a doze, saved only 2% more, with 0.07 late and 0.31 close.

Other work of the same day, lanes among it, cost more than that. Side by side in 100 s of `steady` on `far-7-dense-2ms`, a build with all of it took 701 µs a call and ef2ef1d6 took 666, with 3.19 frames against 3.30.

The profile has little else. A third is the kernel's sends, sleeps and syncs, a tenth has no symbols and is probably the guests, and no function of the node has over 1.2%. All of placement is 2%.

## The sparse city

The moves were not the cause. Of 5,200 late calls on `far-20`, 58 were in the wrong place. In the placement model on `far-32`, moves at the old price gain 0.006 points unpaced and 0.025 paced, for twice the moves. Pacing costs 0.18 there.

That city has quick disks, beside which a client's call lies unread for a whole gap. Its entry counted the call's age from the reading, and so hurried too late.

| | CPU | frames a call | late | close |
| --- | --- | --- | --- | --- |
| `far-20`, as it was | 1 | 2.69 | 0.16 | 0.75 |
| no pacing | 1.17 | 3.06 | 0.07 | 0.28 |
| **hurry 3 ms sooner** | 1.02 | 2.78 | 0.09 | 0.42 |
| frames don't wait for a quick sync | 1.00 | 2.86 | 0.08 | 0.48 |
| `far-18`, as it was | 1 | 2.83 | 0.21 | 0.72 |
| only frames to peers within 5 ms wait | 1.01 | 2.95 | 0.28 | 0.80 |
| that, and hurry 2 ms sooner | 1.00 | 2.96 | 0.24 | 0.62 |
| no frames wait, and hurry 2 ms sooner | 1.01 | 3.01 | 0.17 | 0.53 |

Frames still wait for a quick sync. On one machine that saves no CPU and may cost time, but it saves 6% of the frames, which are dear between machines. It should be timed there.

## Most late calls came in bursts

In one run a third of them met a stall of every node's disk, which came each 5.12 s. We first blamed the discards of Pebble's old tables, but a probe's syncs hardly noticed those.
It was the kernel, writing back 35 to 135 MB of other programs' files at a time. That machine keeps them dirty for ten minutes, so a build from before a long run is written during it. Run `sync` first.

Each collection in the generator made 150 to 900 calls late. The nodes' own collections, compactions and huge pages showed in no burst by themselves.
