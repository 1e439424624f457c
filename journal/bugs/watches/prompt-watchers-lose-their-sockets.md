# Watchers that read promptly lost their sockets

**Found by** an independent tester (a model), trying to break the fixes to memory and limits. No release had it.

**How it showed.** One write to a group with 1,500 watchers of 28 KB closed up to 1,286 of their sockets.

**Cause.** [The budget for answers](../memory/one-player-fills-a-node.md) let small results fill it to the brim. What must be sent then found no room, and the socket was dropped as if it had left much unread.

**Fix.** Answers that can wait or be refused stop at seven eighths of the budget, and every result of a watch can wait. A socket may always have 4 KiB of what must be sent.

**Test.** `TestACrowdThatFillsTheRoomForAnswersKeepsItsSockets`.

**Cost.** None known.
