# Repair missed groups whose first call had timed out

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** A regional was wiped, and `status` turned healthy. When an edge was wiped next, some names had lost two seats of three.

**Cause.** A node searched the shards that it owned once its own repair was over. By then a third of them had gone back to the wiped regional, which never searched, since it had held no seat when it joined.

**Fix.** Every seat of a shard searches it, also when its node's own repair has stalled.

**Test.** `TestRepairFindsUnbornGroupsWhoeverOwnsTheirShard`.

**Cost.** Each shard is read three times after a lost disk, beside the loop, where it was read once.
