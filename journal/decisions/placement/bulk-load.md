# A bulk load

## The problem

Seeding stalled twice at full size ([scale](../measuring/scale.md), sections 2 and 6). Each birth went from its edge to the regional that owned its shard, and 1,200 edges
times 40 regionals leaves nothing to share. A birth cost the regionals nearly four frames and one and a half syncs.

One edge's 860 births a second had a plainer cause. The seeder kept 32 calls in flight for each edge, and a birth takes 40 ms.

## The floor

A birth must put 2 KB on five disks, one of them a regional's, and an entry on three regionals. Nothing else need grow with the number of births.
A regional that hears ten times a second from each of its 30 edges and 39 peers, and replicates its shards 40 times a second, takes about 1,000 frames a second.
At its share of 4,200 births a second that is 0.25 frames and 0.01 syncs each, and an estimated 17 µs.

## Options

| option | against it |
| --- | --- |
| Each edge batches for each regional | An edge bears 140 groups a second, for 40 regionals. To share a frame among ten it must wait 3 s |
| Load under minted names, and tell the directory later | A restore can't choose its names, and the directory's work would land in the first minute of play |
| Write the nodes' stores offline | It needs a stopped cluster, and a second way to make a seat that no simulation covers |
| **Relay through the edge's own regional, and batch by shard at the owner** | A birth takes a third of a second, so a loader needs thousands in flight |

Only the last was built. [Birth](birth.md) had turned a relay down, because regionals have as little to batch among themselves. That holds only if
they send at once. With 100 ms to wait, a pair of regionals shares a frame among ten births.

A request is relayed only if its call says that it is bulk. A rule by rate can't work: an ordinary edge's share of a load is no more than a busy cell's trades.
The relay keeps nothing. The asker tries it, then has another regional see the request through, and then asks the shard itself. (That last step [began a storm](../../bugs/serving/slow-regional-starts-a-storm-of-calls.md), and is gone.)
So the one new rule of safety is that a batch sees its own writes, and a story fails without it.

## Results

18 regionals in three metros and 9 edges, `replay steady --size lanternfield --players 30000`, on a machine that other work kept busy. One run each, in its steady seconds.
The CPU includes the idle cost of the nodes, which is about 90 µs a birth before and 25 after.

| for each birth | before | after |
| --- | --- | --- |
| regionals' frames | 3.6 to 3.9 | 0.27 |
| regionals' syncs | 1.3 to 1.6 | 0.09 |
| regionals' CPU, µs | 700 to 750 | 145 to 150 |
| edges' frames | 4.0 to 4.4 | 0.27 |
| edges' CPU, µs | 810 to 900 | 410 to 450 |
| births a second | 4,200 to 5,300 | 15,400 to 16,000 |

Frames are at their floor. CPU is seven times its floor, but the directory's own run is now 5% of it. The rest is system calls (21%), taking the group's seat (19%), the store's
tables and the table of owners. `go test ./internal/tools/sim/backups -v -run BulkBirths` counts the same in the simulator, at a lower rate: 6.0 frames and 2.9 syncs fall to 1.65 and 0.37.

## What went wrong

The first run failed: an edge refused a birth as overloaded. Thousands of calls in flight are a standing queue, which is just what the intake takes for overload.
Bulk calls now wait with letters, behind players' calls, and the loader's own window shrinks when births take twice as long as they should.

A frame can bring a thousand answers from the directory, and each starts a birth. An edge takes 32 in a turn, so that its beats go on.

A load pressed the two busiest edges, which then bore about a tenth of their groups at their neighbours. A bulk call's group now stays at its entry, unless that has no room.

With one regional killed for 7 s and another paused for 3, the load went on at 9,600 to 11,500 births a second, and its check passed.

The window is 2,048 for each regional. A generator gets its players' share of that, so a busy cell's ends with the rest.

## Moves

A move tells the directory of its new seats by the same relay. That gains far less, since a regional has about 125 moves a second where it has 4,200 births, and most of a move's
frames are for the group's own seat there. With 12 regionals at that rate, a move costs them 5.6 frames and 2.3 syncs, from 6.9 and 2.5
(`go test ./internal/tools/sim/moves -run NONE -bench WhatAMove`). At 15 moves a second for each regional, on real processes, the two ways could not be told apart. Old seats go a quarter of a second later.
It is kept because an edge then speaks to one regional for its moves, and not to forty.

A lookup that a player waits for still goes straight to the shard. A relay would cost it a hop and its short cut.
