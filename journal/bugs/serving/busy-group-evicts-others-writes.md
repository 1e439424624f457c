# A busy group's crowd ended a waiting write in another group

**Found by** an independent tester (a model), checking [the fix that brought evictions](../security/crowd-of-players-fills-room-for-calls.md), which caused it.

**How it showed.** 600 players overloaded one group at a 256 MiB owner. A player with one write of 20 KB waiting in another group got 429, with a quarter of the room free.

**Cause.** Any refused claim evicted the largest holder, wherever its calls were. That included a claim that was refused because its own group had had its share.

**Fix.** A group that holds over a quarter of a pool evicts only its own calls and held reads. If it finds none, it alone stops looking for a tick. To evict nothing would have let a few heavy players shut the rest out of their group.

**Test.** `TestABusyGroupTakesNoRoomFromAnother`.

**Cost.** While the largest holder is in another group, a full group refuses its newcomers, and not its heaviest player.
