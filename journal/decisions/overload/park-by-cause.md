# The park's late calls, by cause

## The problem

[`park`](park.md) was 68 to 86% on time, and needs 95%. `flaky` varied with the host. These are runs of 25 s with `--own-sockets 4200`, and the share of time stolen in brackets.

| | on time, % |
| --- | --- |
| 4ac7e012 | 62.0 (0.1); 53.1 (2); 35.6 (1.6), which failed the floor on answers |
| 747ead69 | 68.4 (18); 58.3 (22), which refused 2.6% and failed for its generator; 95.9 (0.04) |

We listed every call with its `Timing`, beside each node's counts for every 50 ms (`experiments/park/by-cause.patch`, whose `experiments/crowd/one` plays and sums up a case).
That adds work. Those runs end with the clock, so **they check no answers.** Each figure is one run, on a virtual AMD EPYC of 32 cores unless it says otherwise.

## What it was not

**Five edges and a backstop.** `far-6` has two domains of edges, and five edges need three. Of 13,000 commits a second, none was a backstopped group's. So they can't be why the park had fallen.

**The machine's age may be.** A new virtual machine took 27 s to touch 80 GB, and 8 s to do so again. `steady` was 98.6% on time as one machine's first run, at 503 µs a call.
On another, after that touch, it was 99.89%, at 349 µs. The builds and machines differed a little too, so that is a lead and no proof. Warm a machine's memory before timing on it.

## Where the calls were lost

The park's last minute at 5a30b9e1, with 0.1% stolen, had 24.4% late. Ten points of that came over 3 s after any change of outage. The generator's mean lag was 0.2 ms, and no item stood out in profiles of smaller parks.
We did not look at first calls, which end before that minute. But phones mint names over HTTP, each with a connection and a stop of all lanes: 11,600 times in a park of 9,000. Those may be the connections that we had left untraced.

| calls that need a quorum, from 1 s after a change | thousands | late, % |
| --- | --- | --- |
| run at their own cell's edge | 332 | 16 |
| forwarded from there | 193 | 24 |
| from a cell that is out: run at the standby; forwarded | 84; 55 | 30; 51 |
| diverted: the same two | 60; 49 | 24; 46 |

The first row took a mean of 13.3 ms in the nodes, of the 18 that it has. At 11.7 ms it was 5% late, and in `flaky`, at 9.2 ms, 0.5%. So each millisecond doubles the late calls, and anything that adds a hop or load counts.

## What we changed

The counts are from four edges with 10,000 players and no outage, on 14 cores.

| seen | cause | change | by itself |
| --- | --- | --- | --- |
| Half of all hits in a raid were forwarded, though a lobby's players share a cell | A strict group followed any caller's approach. It then took the others for one client that wavers, and stayed | A group that several players call by turns is a crowd's | From 50 to 11% forwarded |
| 17,800 pongs a second, for 10,000 calls | Each watcher pinged after 0.4 s of silence. We had thought pings few at a hot edge | A busy entry asks for four times the rest | 2,450 a second |
| 147 groups left one edge in a second, as `late`, and some had all their callers there | We infer that a queue had raised its gauges | No group leaves the entry of most of its calls for latency | Shown only in the planner's test |
| At full size an edge diverted 80% after an outage, and still 15% 36 s later | The share falls quickly only while the edge has under two thirds of the work of its last rise, which it measures with most clients gone | A share that rose beside an outage falls quickly, until that brings the queue back | In the simulator it is 0 after 7 s, and was 80%. **Not played at full size** |

The pings have a price. At a busy edge with 5,000 watchers, one with no call open notices a new address after 2.5 s, and not 0.6.

| `park 180 --seed 77103` | stolen, % | on time, % | last minute | there, after 3 s | CPU a call, µs |
| --- | --- | --- | --- | --- | --- |
| 5a30b9e1 | 0.12 | 80.3 | 75.6 | 85.0 | 640 |
| the first three changes, on another machine | 0.06 | 87.6 | 83.3 | 91.4 | 609 |
| those, and no diverting for a queue, next on that machine | 0.03 | 92.7 | 90.0 | 97.2 | 571 |

**The goal is missed, and these rows prove no gain:** they were not played in turns, and other work landed between the first two. The third was better even before the second diverted anybody, perhaps for its warm memory.
Under 1% of the last minute's calls failed in the first, and under 0.6% in the others, leaving out each outage's first second.

## What lost

| tried | result |
| --- | --- |
| A quick fall for every diversion | In the simulator an edge that stays too slow was 95 to 98% on time over 20 s, against 98 to 99.7%. Beside an outage we accept that |
| Asking every near voter at once | Switched within a run: 0.6 and 0.6% late in `flaky`; 9.1% without it and 11.3% with it in a park |
| Slices of 0.3 ms for lanes on threads | 3.4% without, 3.8% with |
| Catching up a node that is back at a sixth of the pace | Switched between outages at 13,000 calls/s on 14 cores: 2.0 and 1.6% late from 0.3 to 1 s, in 8 and 16 outages. At full size the host stole 20%, so that is open |

## Two trade-offs

**Late threads stay.** All nodes switched every half second between today's rule and threads from 55% of a core, at 20,000 calls/s with under 0.25% stolen. These leave out each outage's first second.

| | late, %: today's; early | CPU with early threads |
| --- | --- | --- |
| `flaky`, two seeds | 2.3; 2.4 and 0.4; 0.8 | 5% more |
| `steady` | 1.2; 1.5 | 2% more |
| a park of 70 s | 9.7; 10.3 | the same |

In a full crowd the hot edges have their threads either way. [The one run](../call-cost/threads-on-slow-hosts.md) in which early threads won had half the load, and we did not repeat it.

**Backstops stay.** They gain little unless a domain is out, but then nearly three points. This is `BenchmarkDistrict` on `far-18-dense-2ms`, six seeds of 20 s, without them and with them. Noisy hosts then still had calls ask two spare voters.

| | on time, % | frames a call |
| --- | --- | --- |
| calm | 100; 100 | 3.08; 3.15 |
| single outages in a row | 99.92; 99.93 | 3.33; 3.47 |
| noisy hosts | 99.27; 99.28 | 4.04; 4.89 |
| single outages on those | 98.56; 98.78 | 3.80; 4.64 |
| whole domains out | 97.03; 99.81 | 3.68; 3.71 |

Three pairs of real runs of twelve edges on 14 cores took 821 and 840 µs a call, 758 and 939, and 808 and 774. They were 1.0 and 1.0, 0.8 and 5.3, and 1.0 and 0.6% late. The fourth run had 7% stolen and the others 0.5 to 2%, so they neither bear out nor refute the 6% of CPU.

## A noisy host refuses, and doesn't storm

A park on a host that began to steal 20% had 77% late, and 31% of its calls failed, leaving out each outage's first second. Yet no edge used over 2.1 of its four cores.
A `flaky` on that host, with 26% stolen, was 72.7% on time with 1.009 attempts a call, refused none and passed its check.

We suspected the intake's pace, which holds calls back for being late, whatever makes them so. These are `flaky` at 16,000 calls/s on 14 cores, with each edge also stopped for 40% of its time in short stalls.

| | stolen besides, % | failed, % | attempts a call |
| --- | --- | --- | --- |
| as built | 3.7; 12.1 | 9.8; 23.1 | 1.04; 1.00 |
| no pace | 22.8 | 33.3 | 1.00 |
| no pace, and no short slices | 1.9 | 2.1 | 1.02 |

So clients add next to nothing, and calls fail without the pace too. The host differed too much to say more. Overload at five times the capacity is still untraced.

## What stands in the way

**The second after a change of outage, in which two of six edges are unfit.** In the best park, 8.1 of the last minute's 10 points came within 3 s of one. These are means of five to seven changes, in a tenth of a second from each time.

| s after the change | 0 | 0.2 | 0.4 | 0.9 | 1.9 |
| --- | --- | --- | --- | --- | --- |
| late at the standby, % | 87 | 68 | 31 | 29 | 10 |
| late at the busiest edge that is neither out, back nor the standby, % | 62 | 61 | 43 | 30 | 12 |
| its CPU, cores | 2.8 | 2.9 | 2.9 | 2.8 | 2.7 |
| updates that the edge which is back receives | 890 | 2,790 | 1,910 | 4,040 | 1,440 |
| its syncs, of 50 at most | 17 | 25 | 26 | 27 | 41 |

That third edge has no more work than before. Its commits wait for the standby, or for the edge that is back, whose syncs take twice as long while it is caught up. With two domains no other voter is in time.
Between outages, a third of the calls that need a quorum are still forwarded, and calls are four times as often late while some edge collects garbage.
