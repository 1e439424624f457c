# Measuring where the time goes

**Problem.** Nine late calls in ten of the [full size](full-size.md) were put down to "queueing", which only means that no other cause fitted. Nothing said in which queue they stood, or what the machines were doing meanwhile.

## Calls

An entry already [times](../call-cost/call-timing.md) every call, for its log of late ones. So the generator asks for that timing, which costs a reply about ten bytes, and the node is unchanged.

| how parts keep it | verdict |
| --- | --- |
| A histogram for each phase | Not built. The slowest 1% of each phase are different calls, so their figures add up to no call's time |
| A sample of whole calls | Not built. The slowest 1% of a rare kind need a large sample, and samples of unequal parts need weights |
| **Sums of each phase, in bands of latency that are 15% wide** | Built. They add up exactly, and take under a hundred rows for a kind of call. A band that a percentile cuts counts in proportion |

What is measured, and what is only inferred:

- Queue, function, commit and forwarding are the nodes' own readings. The lag and the client's time are the generator's.
- "Sockets" is the remainder. It can't be split into the ways there and back, since that would compare two clocks.
- A commit is split by the city's delay and the median sync. So a slow sync counts as "peers", as does a real network's round trip.
- With a short cut the owner's part ends at its own sync, and the votes' way counts as forwarding. That is most of a bounded write's.

## Machines

Each part reads Linux's counters at the ends of each stage: the cores' times, the pressure on cores and disks, and for each node's threads how long they ran and how long they stood ready.
The last tells a machine that is short of cores in bursts from one that is merely half busy. The kernel's time stands for sending, though it has the cost of waking threads too.

## Neighbours on different machines

The [earlier metros](rungs.md) gave each machine a patch of neighbours. An edge, its standby and its voters then stalled together, as real boxes would not.
Now the busiest edge is placed first, each where the load is least, with a charge for being beside its standby or its six likeliest voters. So an edge's share of a machine's cores is its share of the load, and the hottest have a machine each.

The price: every commit and every call at a standby crosses the real network, and a traveller changes generators at each cell, not each patch. Where that network is a tunnel in user space, it takes the nodes' own cores.
So the patches stay, as `--neighbours-together`, to compare with.

## The district

One run of `commute` for 30 s on `far-32-dense-2ms`: 106,000 players on shared sockets, 16,000 calls/s, on 14 cores that the generator shared, with nothing stolen. It was 99.66% on time. All times are in ms, and include 12 of radio.

| calls | took | floor | lag and client | sockets | queue | hops and forwarding | takeover or route | function | wire and sync | peers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| typical strict write | 20.1 | 17.8 | 0.1 | 0.2 | 0.3 | 0.2 | 0 | 0.05 | 5.7 | 1.6 |
| its slowest 1% | 33.0 | 17.9 | 1.9 | 2.2 | 2.0 | 1.3 | 0.7 | 0.1 | 5.6 | 7.3 |
| typical causal read | 12.7 | 12.0 | 0.1 | 0.2 | 0.3 | 0 | 0 | 0.07 | 0 | 0 |
| all late calls | 37.7 | | 3.3 | 2.8 | 2.9 | 3.3 | 0.9 | 0.2 | 4.7 | 7.6 |

The cores spent 40% in the nodes' own code, 11% in the generator's and 18% in the kernel, and were 32% idle. Yet the nodes' threads stood ready for 71% as long as they ran.
So a late call is not long in any one queue. It waits a little for a core at each of its turns, and most of those are its voters'.

The first floor was above a typical bounded write's time. It had left out the short cut, and put each team where most of its members are in reach, which is not best for every one.

## Seeding

On one machine it is bound by the nodes: 89% busy, at 18,000 births a second, and the generator has a tenth of that. On 35 virtual machines, one for each node, it was all tail.
Half of the parts had finished after about 22 s, and the busiest cell's after 70. Its edge bore 2,800 groups a second on 1.5 cores, for 43 s. Its players' first calls then took 28 s, since every part kept the same 32 in flight.

| change | result | kept |
| --- | --- | --- |
| Twice the window for births | On six edges and 14 cores, 47 and 41 s against 39 and 43. Nor would it help the busiest edge much, and one slow regional could get all of it as a queue | no |
| Windows that grow with a part's players | That cell's part gets about 220 first calls in flight, and twice its births. Not timed: one machine has no such tail | yes |
| A crowded part takes a birth for slow up to three times later | In a metro whose regionals were saturated, half of the parts were done at 165 s and the last at 310. The likely cause is that all windows shrink alike, or the busiest edge's most. Now the light parts yield first. Not timed | yes |
| Locate the players on all cores | One part's set-up at full size took 5.0 s, from 11.1 s of CPU on one thread. One run each, on a busy machine | yes |
| Histograms as runs of counts, and no indents | A part's report of 20 s is about 95 KB, from 350 (in four parts at 1,000 calls/s, from three at 1,500) | yes |

**What stands in the way,** where the regionals have cores enough, is one edge's rate of births. Lanternfield's busiest cell has roughly 250,000 groups, which at that rate take 90 s. The regionals' window of 2,048 each allows 20 million in 85 s, so neither can gain much alone.
Bearing that cell's groups elsewhere would change the state that the run starts from.

In the check, reading the histories is the one serial step, at 7% of the CPU. It was left so, since its order is that of the records.

## The generator's wake-ups

At a machine's share of the full size, much of the generator's time goes to waking threads. Two alternating runs of 12 s each, at 3,000 calls/s on 14 mostly idle cores:

| | µs a call | context switches a second | lag's p99, ms |
| --- | --- | --- | --- |
| before, on four threads | 178, 177 | 9,960, 9,780 | 0.2, 0.2 |
| results and attempts gather for 20 ms before they are counted | 170, 168 | 8,910, 8,990 | 0.3, 0.2 |
| **and two threads** | 147, 157 | 6,320, 5,970 | 0.2, 0.7 (2.7% stolen) |
| and one thread | 123, 120 | 5,560, 5,450 | 0.4, 0.4 |

One thread would be three quarters busy on a machine half as fast, so a part with `--by-machine` and shared sockets takes two, and more by its rate or while it collects.
