# A busy group shut out large writes to groups in other lanes

**Found by** an independent tester (a model), trying to break [an earlier fix](busy-group-shuts-out-others-writes.md). No release has it.

**How it showed.** 600 players overloaded one group at an edge with three lanes. Of 36 writes of 200 KB that had to wait in quiet groups, 15 got 429.

**Cause.** The lanes shared a pool's total, but each counted only its own busy groups. That fix's tests had one lane.

**Fix.** They share that count too, in both of an owner's pools and in an entry's.

**Test.** `TestABusyGroupLeavesRoomInOtherLanes`.

**Cost.** None.
