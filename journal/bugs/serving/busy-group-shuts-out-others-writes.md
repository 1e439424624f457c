# Beside a busy group, no write of 16 KiB could wait

**Found by** an independent tester (a model), checking [the budgets' ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md), which caused it.

**How it showed.** While 600 players overloaded one group at a 256 MiB owner, most of a player's writes of 20 KB to another group got 429.

**Cause.** A claim of that size could fill the pool to three quarters, and one busy group holds that much alone.

**Fix.** What busy groups leave counts as a pool of its own, with its own ceilings, for claims in other groups. A claim gets the higher of its two ceilings. A player that already holds a sixty-fourth of the whole gets only the old one, so that a few can't use this to take the rest.

**Test.** `TestBusyGroupsLeaveRoomForOthersLargeCalls` and `TestABusyGroupTakesNoRoomFromAnother`.

**Cost.** Large calls may take half of the last quarter, which used to be kept for small ones. One that needs more than that half, 512 KiB at the smallest owner, was [at first refused](busy-group-shuts-out-largest-calls.md) while the group was busy.
