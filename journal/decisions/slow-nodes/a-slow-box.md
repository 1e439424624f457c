# A slow box is left in a second or two

## The problem

One edge of twelve was stopped for 30% of its time, for 5 to 100 ms at once. `steady` on `far-12-dense-2ms`, with 40,000 players and 6,000 calls/s, fell from 99.98% on time to 97.7% (on a busier host; earlier runs gave 98.9 and 99.5%).
[Diverting](diverting.md) hid the edge once it had begun, but that was 16 s into the game: 10 s after the bulk load, three appraisals in a row, and two steps.
In the simulator an edge that lost 10% was never left, nor were most of five slow neighbours, whose standbys were slow too.

## What we built

| step | why |
| --- | --- |
| 1. An edge samples how late it wakes, at each tick, and averages that over 8 s | It needs no calls and no peers, so the answer is there when the players come. Time in turns doesn't count, and a busy loop reports nothing: a crowd would take its own slowness along to the standby |
| It compares that with its clients' second *and third* entries, and sends its guests away too | Neighbours on one bad host are slow together |
| All clients go at once, and their groups may follow at once | It is no more work than an outage |
| 2. A group replaces such voters if its commits need one of them. A sound edge doesn't blame itself for peers that say they are slow | A spare helps only while a quorum can do without. And two sound edges beside five slow ones had diverted |
| 3. An edge doesn't pass for well if all its other peers and it are late to each other | See the wrong guesses |
| A relapse makes the probation four times as long, and time spent out doesn't count | On real machines, starved edges called their players back each time that they were cut off, since nobody found them late |

## Measured

`BenchmarkSlowBoxes`: two seeds of 20 s, from the moment at which the edges turn slow, so the time to react is in each figure. On time, in percent:

| slow | before | step 1 | and 2 | all, as it is now |
| --- | --- | --- | --- | --- |
| one edge, 30% in stalls of 5 to 100 ms | 99.25 | 99.91 | | 99.89 |
| one, 10% | 99.30 | 99.89 | | 99.87 |
| one, 30% in stalls of 2 to 15 ms | 99.66 | 99.94 | | 99.95 |
| one, with syncs of over 12 ms | 99.09 | 99.35 | | 99.31 |
| two neighbours, 30% | 97.55 | 99.20 | 99.64 | 99.64 |
| five, 30% | 88.44 | 93.48 | 97.51 | 96.85 |
| five, 50% in stalls under 8 ms | | | 99.31 | 99.61 |
| all, 2%: none diverts | 98.46 | 98.45 | | 98.49 |
| all, 10%: none diverts | 90.58 | 90.53 | | 90.56 |

Beside one edge with long stalls, no call is late once it has been left. A slow disk is still found only by peers, in about 5 s.

Real processes, one run each, of 30 or 40 s, with the stalls begun before the game:

| | before | after |
| --- | --- | --- |
| one edge, 30% in stalls of 5 to 100 ms | 97.7% | 99.94% with step 1 alone; 99.69 and 98.5% as it is now, on other seeds |
| five neighbours, 30% in stalls of 1 to 20 ms | 94.6% | 97.0% |

In the run of 99.69%, reads were over 99.9% on time and writes 99.4%, so we suspect the disk that all nodes shared. A sound edge also diverted for 19 s there, having lost 3.3% of its time while seeding filled the cores.
In the run of 98.5% the host took 5.4% of all time, and the slow edge was shunned from the start. The same seed with no stalls, just after it and with 2.5% taken, was 99.76%. So **the goal of 99.8% was met in one run of three**, and needs a quiet machine to settle.

## Wrong guesses

- **A better third entry is as good as a better standby.** Five edges with stalls under 8 ms made 13 calls a second late. Once they had diverted it was up to 50, and took ten seconds to fall back: the way is longer, and each group's first call there still needs a slow voter. The bar for a third entry is now twice as high, so five with long stalls are left a little later.
- **Any group should leave two slow voters.** Beside five slow edges that made 23,500 changes of seats in 30 s. A group now needs three recent calls, which makes 9,600. We expected that to save CPU, and it didn't: 790 and 787 µs a call, against 617 before all this. The share on time was 97.6 and 97.0%, one run each. We kept it for the copies that it saves.
- **An edge that reports no tardiness is well.** It may only have too few peers to tell who is to blame. With nine equally slow edges and uneven calls, 34 of 72 diverted in eight runs, and now 3. Real logs show the same while all hosts were busy.
- **Real hosts stall for tens of milliseconds.** On a machine that lost 29% of its time, an edge's turns began over 2 ms late 40 times a second, and over 8 ms late only 2.5 times. We estimate its share of stalls at 2%, which is under the bar.
  Its peers found 17 to 66% of its answers late. So both measures stay, and such a machine takes some seconds to be left.

## What is left

Five slow neighbours are not hidden: a quiet group's voters are mostly among them. On a metro of real machines, replacing slow voters only added work, so [it was taken out](a-noisy-metro.md#what-we-removed), and the figures above for two and five are now worse.

## On a quiet machine

At `507b91b4`, which [no longer moves groups off slow voters](a-noisy-metro.md), one edge of twelve stalled for 30% of its time left 99.88 and 99.95% of calls on time (seeds 43102 and 43103, 40 s, nothing stolen).
