# A stalled game server got everyone's large results refused

**Found by** an independent tester (a model), trying to break the fixes to memory and limits. No release had it.

**How it showed.** One socket with a server token stopped reading. For 30 s, other clients' results of 120 KB got 429 at a 2 GiB node.

**Cause.** Only players had a share of [the budget for answers](../memory/one-player-fills-a-node.md). The test that replaced the one of a dropped socket had only a tiny answer beside the stuck one.

**Fix.** One connection may hold a quarter of the budget, and one answer more.

**Test.** `TestAStalledServerLeavesRoomForOthersLargeResults`.

**Cost.** A socket that has 31 MiB unread at 2 GiB gets 429 for further large results. Three such sockets could [still fill the room](strangers-block-large-answers.md).
