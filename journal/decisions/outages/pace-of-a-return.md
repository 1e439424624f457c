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
