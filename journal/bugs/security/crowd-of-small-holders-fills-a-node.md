# A crowd of players that each hold little can fill a node (open)

**Found by** a developer (a model). It is what [taking calls back](crowd-of-players-fills-room-for-calls.md) left.

**How it shows.** With the budget alone, it took this many players to keep a newcomer out, each holding as much as it could without being evicted. The second number is for what they hold on their connections, such as watches or stalled bodies.

| the newcomer needs | 256 MiB | 2 GiB |
| --- | --- | --- |
| 12 KiB | 771, 167 | 7,969, 1,718 |
| 128 KiB | 125, 78 | 1,289, 806 |
| 300 KiB | 49 | 508 |
| 1 MiB | 15 | 155 |

**What has no fix.** If a budget holds N calls of some size, N players can each have one there. The newcomer would then be as large a holder as any, and nothing tells it from them. The last two rows are within a quarter of that.

**What is a choice.** A player loses no call while it holds under 32 KiB, and no connection under 256 KiB or in its first second. Without the second of those, [honest watchers closed each other's sockets](../watches/crowd-of-watchers-closes-honest-sockets.md). Without the third, so would clients that read large answers at full speed. By the code, a few players that let go of everything each second can thus make large calls compete with theirs for the room.
An entry's count of calls that it has passed on has ceilings and no eviction, so some hundreds of players can fill that too.

**To try.** End single watches in place of their connections.

**Test.** `TestNoCrowdOfPlayersFillsTheRoomForWatches` is expected to fail.
