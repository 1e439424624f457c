# Repair at full size

## The problem

One lost disk had every node read all its seats, on the thread that serves calls, and twice if it found any. Each regional then walked its shards, 20,000 entries in a turn.
The scrub that follows asked about one seat a second, which is six days on a regional.

## Options for the search

| option | against it |
| --- | --- |
| An index from peer to groups | Several writes on every seat for each move |
| Skip nodes that never dealt with the lost one | It rests on records that an old disk may lack |
| Read a slice at each tick | A regional would need half a minute for each pass |
| **Read a snapshot beside the node** | Each node still spends the CPU, on another core |

Only the last was built. The reader gets a frozen list of weak disks, and the node looks again at each seat that it finds. Shards are read the same way.
The scrub now sizes its batches to end within about four hours, and asks [at leisure](../placement/bulk-load.md).

## What a repair costs

`go test ./internal/tools/sim/moves -run NONE -bench 'Repair$'`: 12 edges, three of which own 10,000 groups, and a processor a third as fast as the simulator's usual one.

| wiped | seats | seconds, before and after | messages a seat | frames a seat |
| --- | --- | --- | --- | --- |
| an edge | 30,000 | 16.5, 16.5 | 63 to 59 | 2.4 to 1.7 |
| a regional | 11,025 | 7.5, 9.0 | 51 to 48 | 2.7 to 1.5 |

The frames saved were the regionals' own: they woke every group that still had its first seats, at once, although its owner was repairing it. They now do so at leisure, and the end comes a little later.

Repair is no faster. An owner mends about 1,400 groups a second, and most of that is five rounds among the seats: a read, the copy, the joint config, the new one, and the note that it is published.
On real processes (`far-9-dense`, idle, on a busy machine, one run) an edge's 84,000 seats were back in 9 s, and a regional's 54,000 in 14 s. A regional's 500,000 are shared among 30 owners,
so the busiest of those sets the time: an estimated 90 s. Fewer rounds would need a rule for replacing a retired seat without a joint config. That was not tried.
