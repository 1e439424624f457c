# A birth is one insert

## The problem

A new trade should be ready within 100 ms in the far city, where a regional is 20 ms away and a directory commit crosses metros.
Seats are minted by their nodes, and a late message must never recreate a deleted seat as an empty voter.

| option | round trips before the first answer | trouble |
| --- | --- | --- |
| Look up, mint seats, insert, take over, restamp | two to the directory, three to seats | About 130 ms by the city's delays |
| Mint while looking up | one fewer | Every cold lookup of an existing group leaves orphan seats |
| Be born on one seat, and grow | one to the directory, then a change of seats | Lost for good if that disk goes first |
| **Insert first; birth seats exist implicitly** | one to the directory, one to seats | Needs a tombstone where a birth seat is deleted |

In the chosen form the insert is also the lookup: it returns whatever entry is there. Every node is taken to hold serial zero
of every group, empty, until it is first used; a tombstone makes that happen once. The first seat leads the lowest ballot, for
which Paxos needs no promises.

Measured in the far demo city (`tagalong demo`): births took 54 ms at the median.

## What we got wrong

An implicit seat that no update had reached could be displaced by a minted one when its node was enlisted, and the group
silently lost a voter. The simulator found it. Enlisting now brings the birth seat into being first.

Births within one metro were not tried. A shard's voters would have to share a metro, and then a metro's loss would stop
births for its share of all names.

## A birth went round by a far seat
Births of trades took 88 ms at the median in town, where the delays add up to about 70. Counting messages during seeding showed three calls for each birth, and
one answer. The entry counted each tick of its wait for the directory as a failure, and after failures it tries another seat. So the first call went to
a far seat, which sent it back.

Seeding 24 regionals and 9 edges in the far city, 288 calls in flight, six shared cores, one run each:

| | births a second | frames a birth |
| --- | --- | --- |
| before | 4,308 | 15.2 |
| a regional's shards all have the same seats | 4,089 | 14.3 |
| and the first call goes straight, and a flood of births asks the neighbours at leisure | 5,381 | 10.5 |

The fixed seats gain little at this rate, which leaves a regional under 200 births a second to batch. At full size it has 3,500, and they go to 2 peers in place
of 26; that is not measured. I did not send directory requests through the edge's own regional. On paper that adds a frame each way,
between regionals whose 1,560 pairs have as little to batch, and leaves the eight frames of replication as they were.

## The root stayed where it was founded
The root, and any shard born in the first second, sat on the first three regionals to join, which may share a metro or a test machine. Nothing moved them
unless a seat was lost. A regional now moves its system groups when more metros are to be had (`groups/spread.go`).
