# A crowd kept its watches and places while newcomers got none

**Found by** a developer (a model). It is what [taking calls back](crowd-of-players-fills-room-for-calls.md) left.

**How it showed.** At 128 MiB, 119 players' watches kept a newcomer from watching, and under 90 players' sockets or idle connections kept it out. At 256 MiB, 221 players took all places for calls that an entry passes on. Each held tens of times what the newcomer asked for.

**Cause.** A watch could be taken back only with its socket, which [honest crowds can't bear](../watches/crowd-of-watchers-closes-honest-sockets.md), so nobody under 256 KiB lost anything. Places for calls were never taken back, and a newcomer counted as whoever shared its bucket among 1,024. Sockets and connections went to whoever came first.

**Fix.**

- Watches end one by one, with 429, and the socket stays. A player is cut down only to a quarter above the claimant, or 32 KiB, so clients that ask again come to rest.
- That lets a player's connection be closed from 32 KiB of stalled uploads or answers on.
- While an entry's places are over 31/32 full, calls of players past their ceilings end. The pools of entries and owners count each player by itself.
- The last eighth of the sockets and connections is for players with one at most. Idle connections may take only half of the last sixteenth.

**Test.** `TestACrowdOfWatchersGivesUpWatchesAndKeepsItsSockets`, `TestNoCrowdOfPlayersFillsTheRoomForWatches`, `TestOnlyAPlayerThatHoldsMuchIsEvicted`, `TestAFullEntryTakesPlacesBackFromThoseWhoHoldMany` and `TestTheLastPlacesAreForPlayersThatHaveNone`.

**Cost.** At a node that is that full, an honest heavy player loses some watches or calls, or is refused a further socket, and one on a slow link may lose its connection. A call takes a few more map operations at its entry. An evicted watch ends only when its held read does, so up to a quarter of the budget is lent for some seconds. [A crowd of equals](crowd-of-small-holders-fills-a-node.md) fills a node all the same.
