# Several busy groups leave no room for the largest call

**Open. Found by** an independent tester (a model), trying to break the fix of [busy-group-shuts-out-largest-calls](busy-group-shuts-out-largest-calls.md). The fourth release has it too.

**How it shows.** Four groups are overloaded at an owner of 256 MiB. Of 36 writes of 1 MiB to quiet groups, 35 get 429. With one or two such groups, none does.

**Cause,** by reading. A group counts as busy only once it holds a quarter of the pool, and none of the four does.

**Not fixed.** No fix has been tried.

**Test.** `TestSeveralBusyGroupsLeaveRoomForTheLargestCall` is expected to fail.
