# Beside a busy group, a small owner refused the largest calls

**Found by** a developer (a model), who took it for a cost of [an earlier fix](busy-group-shuts-out-others-writes.md).

**How it showed.** 600 players overloaded one group at an edge of 256 MiB. All 36 writes of 1 MiB that had to wait in quiet groups got 429.

**Cause.** A busy group left a quarter of the pool, which is 1 MiB there, and a player may take half of what is left.

**Fix.** An owner's pools stretch, so that busy groups leave at least 3 MiB. The same load now has none of the 36 refused.

That alone failed the test: one such call made its own group count as busy, so the group's next caller evicted it. A group now has to hold 1.5 MiB before it is shut out. To lower the busy group's share instead would have refused watchers that fit today.

**Test.** `TestABusyGroupTakesNoRoomFromAnother`, `TestBusyGroupsLeaveRoomForTheLargestCall` and `TestEverMoreBusyGroupsStretchAPoolOnlySoFar`.

**Cost.** Each of the two pools may hold 3 MiB more.
