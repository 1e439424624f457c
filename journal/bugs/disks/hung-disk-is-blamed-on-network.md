# `status` blamed the network for a hung disk

**Found by** an independent tester (a model), working on disks and the operator's tools.

**How it showed.** An edge's syncs stopped ending. `status` said that the regionals couldn't reach it, and to check the network. Its `sync_us` stayed at 115.

**Cause.** After a second of stall a node plays dead to pings, but it still answers the status query, and that counted only syncs that had ended.

**Fix.** The status has `disk_hung`, by the very rule by which the node plays dead, and `sync_us` then gives the stall. `status` names that node, and not the peers that find it down.
Counting every sync in flight was rejected: one of 30 ms would have flickered as "slow disk".

**Tests.** The simulator's story "a voter's disk hangs, and its status says so". `TestANodesOwnTroubleIsBlamedOnIt`.

**Cost.** None.
