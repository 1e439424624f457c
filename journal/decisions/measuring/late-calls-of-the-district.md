# Why the district's later minutes are worse

**Problem.** The district was [99.91 to 99.94% on time for three minutes](district-on-own-sockets.md), and 99.63 to 99.89% afterwards. We suspected things that grow: evictions, compactions, request records, the heap.

**Result. That guess was wrong. The bad minutes are those in which the busiest edge goes out,** and with that seed it first does so in the fourth.

## Method

`experiments/late-calls/spans.patch` logs every late call and one in 64 of all, and when each node collects, retires a layer or makes huge pages. We played the same case and seed, 84401, at 84f17428: once, for ten minutes, on a quiet machine of 32 cores with warmed memory.
It was 99.787% on time, at 728 µs a call. The machine was 64% busy, with 0.19% stolen, nearly all in the first minute. The check passed.

## What the late calls met

A call counts in the first row that fits it. A node's work counts at the call's entry or owner.

| | calls, % | late, % | minute 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| put down to its own cell's outage | | | 481 | 189 | 332 | **1,705** | **1,030** | **764** | 293 | 612 | **1,826** | 462 |
| the first 0.5 s of any outage | 6.1 | 1.2 | 740 | 437 | 464 | **1,201** | 753 | 592 | 356 | 937 | **1,357** | 621 |
| the 1.5 s after one | 11.4 | 0.13 | 147 | 91 | 117 | 125 | 45 | 26 | 34 | 180 | 576 | 109 |
| a collection | 0.1 | 2.8 | 27 | 48 | 79 | 4 | 92 | 6 | 0 | 12 | 72 | 28 |
| the growth of a layer's index | | | 17 | 3 | 4 | 6 | 0 | 48 | 0 | 3 | 3 | 0 |
| a retiring layer | 0.5 | 0.26 | 10 | 3 | 10 | 27 | 12 | 21 | 20 | 2 | 3 | 20 |
| the making of huge pages | 2.5 | 0.20 | 18 | 7 | 22 | 209 | 3 | 109 | 7 | 77 | 22 | 18 |
| another node's collection | 2.3 | 0.26 | 77 | 195 | 66 | 25 | 68 | 33 | 5 | 31 | 11 | 77 |
| none of those | 76.9 | 0.037 | 179 | 174 | 228 | 466 | 559 | 264 | 156 | 310 | 223 | 298 |

The log of compactions was faulty in this run, so they are in the last row. They may be the 600 or so by which minutes 4 and 5 stand out there. Huge pages are made after a heap has grown, so their row probably has a standby's troubles in it too.

The busiest edge answers 2,050 calls/s. It went out four times:

| at second | late in the first 0.5 s | later in that outage | mean wait in the queue, of the worst second's late calls |
| --- | --- | --- | --- |
| 198 | 1,496 | 914 in 16 s | 28 ms |
| 295 | 558 | 279 in 5 s | 7 |
| 321 | 571 | 102 in 3 s | 10 |
| 533 | 1,631 | 1,028 in 2 s | 25 |

The other 67 outages mostly cost 50 to 250 calls in their first half second.

## What stands in the way

The goal allows 9,900 late calls, and this run had 21,119. **Outages' beginnings and cells that are out make 15,200 of them.** With no collection, retirement or huge page at all, it would have been 99.80%.
Without the busiest edge's four outages it would have been 99.85%, so the usual outage must get cheaper too.

The standby's queue is three times as long when it has not stood in for some minutes. We didn't find why. On six edges, profiles of the busiest node in the half second after a hot edge was paused were as flat as any.
