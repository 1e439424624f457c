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
