# A crowd of players that each hold little can fill a node (open)

**Found by** a developer (a model). It is what taking back [calls](crowd-of-players-fills-room-for-calls.md) and [watches and places](crowd-keeps-watches-and-places.md) left.

**How it shows.** With the budget for calls alone, it took this many players to keep a newcomer out, each holding as much as it could without being evicted. Watches now follow the same rule.

| the newcomer needs | 256 MiB | 2 GiB |
| --- | --- | --- |
| 12 KiB | 771 | 7,969 |
| 128 KiB | 125 | 1,289 |
| 300 KiB | 49 | 508 |
| 1 MiB | 15 | 155 |

By the code, it takes about 4,000 to fill the sockets at 2 GiB.

**What was mended.** The last rows were so low because equals never lost anything to each other, so whoever came first could stay for ever. A player that holds over 32 KiB now also weighs eight times a mean of what it has held, which fades in a minute. So after two seconds it gives way to an equal who is new, and to let go for a moment doesn't help it.
A crowd must now keep each member under a seventh of the newcomer's call, or take turns among thirty times as many. By arithmetic it takes 1,100 players at 2 GiB to keep out the largest call, where it took 155, and the other rows grow likewise until they meet the first. `TestAFewPlayersCannotKeepOutALargeCall` failed without that.

The cost is that, while a node is short of room, an honest player whose large calls have waited for seconds may lose one to a newcomer, and must repeat it. A higher weight would keep out larger crowds, but let one large call end those of players who hold 40 KiB. Watches keep the old rule, since their clients ask again at once, and would evict each other in turn.

**Why the rest has no fix.** A node's memory holds some number N of calls of a size. Let N players each have one there, and one more come. In one history the N act together. In the other they are honest, and wait for a slow group. The node gets the same bytes under as good tokens at the same times, so it does the same in both. It can't keep N + 1. If it refuses the newcomer, the crowd has kept a player out. If it ends another's call, swap the parts: that one is honest, and the newcomer is of the crowd. The same goes for watches, sockets and answers. Only the login service can know that many players are one.

**What is a choice.** These lower the size of the crowd that it takes. Without them it would be larger, but honest players would end each other's work sooner.

- A player loses nothing while it holds under 32 KiB. The first row is two fifths of N.
- It loses no connection in its first second, in which a staller looks like a client that reads at full speed. Players that let go of everything each second are thus held back only by their ceilings. With those alone, it took 1,718 at 2 GiB to keep out a small call.
- An owner takes waiting calls back only from players with over 1/256 of its pool, and only within the newcomer's lane. Some hundreds of players can therefore get calls refused that must wait there.

**Test.** `TestANewcomerFindsRoomAmongItsEquals` is expected to fail.
