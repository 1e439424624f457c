# The pace of a return

## The problem

In `flaky` each outage begins as the last ends. With 20,000 players on `far-6-dense-2ms`, a long outage was [now and then followed by a storm of retries](cheap-outages.md#what-is-left).

We had each node count its work for every 10 ms, beside the list of calls (`experiments/outage-calls`). This is seed 8102 on 32 cores, where e05 is back after 23 s as e02 goes out.
Each column is a tenth of a second. Every commit of e02's groups needs e05's vote, since the only other is the regional's.

| | before | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| updates that e05 is sent | 0 | 1,125 | 1,143 | 3,679 | 2,852 | 3,002 | 2,039 |
| MB of them that it puts off | 0 | 1.7 | 5.9 | 4.7 | 4.0 | 2.7 | 1.8 |
| its longest turn, ms | | 20 | 24 | 15 | 4 | 15 | 4 |
| snapshots that e04 cuts, most at second hand | 0 | 10 | 157 | 524 | 572 | 516 | 423 |
| its longest turn, ms | 1 | 22 | 23 | 28 | 33 | 14 | 17 |
| calls that it starts for its clients | 824 | 514 | 92 | 280 | 446 | 530 | 541 |

So the suspect, the node that is back, was only half of it. **The follower that caught it up at second hand was stalled worse**, and that follower was also its standby, with two cells' calls.

- At each verdict it walked all its replicas, with every lane parked. That took 8 to 12 ms at 14,000 players.
- It then asked about 512 groups a tick, and cut a snapshot for each answer within the turn that read it.
- Meanwhile every owner sent its own 128 groups a tick.

Its clients heard nothing for 50 ms, and hedged, some to the edge that had just been cut off. The run had 1.04 attempts a call and 63 timeouts, and nearly every call that needed a quorum was late for 1.1 s.

Nearly none of that work was urgent. A call's own update brings a voter what it lacks, and so does a bid.

## What we changed

| change | by itself, in the simulator |
| --- | --- |
| Owners begin 200 ms after the return, when the busy groups have gone with their calls. They send first the groups that the node had owned, then those where it is the successor at half that pace, then the rest at a quarter. Bytes count too | |
| The walk for second hand is a chore, and so is each snapshot. It keeps its pace only where the node is the successor, and has an eighth of it elsewhere | With the row above, 988 of 1,000 calls were late beside a slow voter that had missed 8,000 groups, and now none |
| An entry whose caller has seen a later epoch passes the call on. It used to run the call as the owner that it had been, be refused, and ask another voter for a plain election | 26 ms, and now 13 |
| A node that is back takes its threads at once. On one, its three lanes' catch-up made each turn 4 to 6 ms long, and a vote waits for three turns | With real processes: below |

For its first 300 ms such a node also counts as overdue and as lagging, so a spare voter is asked if there is one, and bids bring their past. That was not timed by itself.

## Figures

**The storm.** Seed 8102 on 32 cores, for 25 s, with 6,400 own sockets and the nodes counting. The last three rows share a machine and a commit, on which threads began only after 150 to 300 ms of load. The last two also had `can-wait.patch`.

| build | stolen, % | on time, % | attempts a call | timeouts | late in the outage after the long one |
| --- | --- | --- | --- | --- | --- |
| before | 0.2 | 95.6 | 1.039 | 63 | 16,544 |
| the later commit without the pace | 2.4 | 91.3 | 1.037 | 34 | 25,775 |
| with it, and threads lent at each verdict | 11.3 | 75.6 | 1.033 | 16 | 28,253 |
| **with it** | 0.9 | 96.2 | 1.004 | 0 | 8,227 |

So the storm is gone in the one run with a quiet host, and **a host that steals a tenth still brings one**. Three runs of seed 78203 on that machine met 5, 27 and 12% stolen, and were 83, 37 and 74% on time; the first was without the pace.
We have no run at this size with today's rule for threads.

**The first 100 ms,** on 14 cores, with 12,000 players and six outages that follow another. Two runs each, in the order without, with, with, without.

| a node that is back | late calls in those six spans | on time, % |
| --- | --- | --- |
| takes threads once its load shows | 2,415; 2,034 | 98.96; 99.03 |
| **takes them at once** | 1,781; 1,603 | 99.10; 99.14 |

## What did not help

- **The pace alone, where cores are to spare.** At 14,000 players a run had 4,743 late calls without it and 4,731 with it. It ends the storm, and not the first 200 ms.
- **Leaving the node out of commits that can do without it** (`can-wait.patch`). It was sent 5.9 MB in four such first tenths of a second, against 6.1. The groups that are large and busy nearly all need it.
- **Threads for a standby at each verdict.** Together with those of the node that is back, they halved the late calls of three outages while threads came late. But a slow host has a false verdict every second, and threads cost most there. They now [start within 20 ms](../call-cost/threads-on-slow-hosts.md) anyway.

We did not build one election for all of a node's groups. In a standby's first 200 ms, bids and the calls that they carried took 43 ms of its 458. Its notices to clients took 73.

## What stands in the way

At 12,000 players, three quarters of the late calls are now in the first 100 ms of an outage, some 250 each time, and most are within 40 ms. The goal of 99.9% allows about 100 for an outage of the mean length.

| late calls | why |
| --- | --- |
| The cell's own, from 10 ms before the outage to 30 after | [The floor](cheap-outages.md#the-floor) is 26 ms of them |
| Half of the other cells', for the same 30 to 40 ms | One voter is silent, and the other is heard to be back only after 10 to 20 ms. Until then the quorum needs the regional, which takes 23 ms. Only a spare edge among the voters would help |
| A few busy shared groups', for 100 to 300 ms | The node has missed hundreds of KB of each, and takes 32 KiB a round trip |
| Up to twice as many, if the node that is back is the standby of the one that is out | It passes on each call whose group it still lags in, which takes 30 ms, give or take 2 |
| 300 at the start of each run, and 900 to 3,000 at 20,000 players | The first edge goes out as an idle cluster gets its first call, so it has no pulse yet |

By the first two rows alone, about 99.87% is the most that four edges and a regional can reach in this scenario.
At 20,000 players a standby with two hot cells also has 1 to 2% of their calls late throughout, on nearly four full cores.
