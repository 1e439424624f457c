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
