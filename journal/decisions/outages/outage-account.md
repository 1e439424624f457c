# What is left of an outage, and what a fence would buy

## The account

Nine edges at the district's spacing, as real processes on six cores with their data in memory. The busiest cell, at 750 calls a second, goes out three times for 5 s (`experiments/busy-outage`, seed 15).
Each column is one run.

| the cell's calls | late: before | after | of | median after, ms |
| --- | --- | --- | --- | --- |
| made in the first 150 ms | 114 | 126 | 378 | |
| an inventory's first call, passed on by the standby | 42 | 0 | 946, and then none | |
| an inventory's first call, at the standby | 13 | 22 | 1,241, and then 2,340 | 24.3 |
| its later calls | 1 | 1 | about 2,000 | 22.8 |
| all | 179 (98.41% on time) | 153 (**98.64%**) | 11,262 | 22.0 |

A usual strict call there takes 21.2 ms. The hop to the standby adds 1.5, and a bid 1.5 more.

The largest part that we could remove was a surprise: two fifths of the cell's groups had no seat at its standby. Their calls took a further 2.6 ms, and one first call in 22 was late.
They were all those born after a certain moment of seeding. A node under pressure gets no new seats, and a group that is on time is never moved, so the load's pressure on the standby was kept for good.
A bulk load now puts no node under pressure, and then every group had its seat. Pressure for any other cause still leaves such groups behind.

## The fence

A fence for a whole node would spare a first call the bid's extra delay. At best it makes a first call as quick as a later one, so those give its limit without building it:

| | first calls late | later calls | the outage's late calls that a perfect fence saves |
| --- | --- | --- | --- |
| the run above | 0.9% | 0.05% | 21 of 153 |
| simulated noisy hosts, `far-18` (`BenchmarkDistrict`, `noisy-outages`) | 14.6% | 6.9% | 570 of 4,770 |

That is an eighth of an outage's late calls, or 0.02 points of a noisy city with 2% out. It would cost three stored records, work for every write and a round for every handoff. **We did not build it**,
though on noisy hosts first calls are far more than 1% late. So are later ones: with the owner out, a commit needs both of the other edges and has no [spare](../slow-nodes/slow-peers.md).

## The blind moments

They are now four fifths of what is late on a quiet host. The first strict answer reached a player after 52 to 63 ms, so **the goal of 50 ms is missed**. The verdict takes about 25, its notice 7 and the call 24.
Only a sooner verdict would do, and a host's stalls are as long as that already.

An edge that has had no work for 3 s rests, and its watchers then expect a beat only twice a second. A replay's first outage begins as its idle cluster gets its first call, and is found only by a call's probe, after about 130 ms.
That explains a p99 of 180 ms in the first second of outages on real machines; one in the middle of the same run was found in 28.

## Whole domains

[Pricing a domain's outage](busy-outage.md#the-voters) at 1% of the time cost single outages too much. We tried lower rates, in the model with `domains.patch`:

| a domain is taken to be out | district | with domains | dense | with domains |
| --- | --- | --- | --- | --- |
| **never** | 99.952 | 99.387 | 99.980 | 99.518 |
| 0.1% of the time | 99.950 | 99.456 | 99.981 | 99.609 |
| 0.3% | 99.939 | 99.534 | 99.968 | 99.680 |
| 1% | 99.932 | 99.578 | 99.904 | 99.878 |

The second row is free, and mends a sixth of the loss or less. We left it out, since it prices each layout once more for every domain, and the search's cost already matters at a hot edge. **The goal of 99.8% is still missed.**

## Groups held

**50,000 groups an edge is a miss, or at best not shown.** On `far-6-dense` at 2,000 calls a second, with the busiest cell out, 6,000 players were 99.55% on time and 60,000 were 83.7%.
The host took 14% of the machine as the second run began, and 6% of the first, so the two don't compare well. But ten times the players also move ten times as much: calls between nodes rose from 37,000 to 156,000,
and a call's processor time from 752 µs to 1,053. With nothing out the larger run was only 86% on time, so outages are not its main trouble.
