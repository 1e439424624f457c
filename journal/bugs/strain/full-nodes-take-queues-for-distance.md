# Full nodes took their queues for distance

**Found by** an independent tester (a model), working on the limits of a loaded cluster.

**How it showed.** Nobody travelled, but on full nodes the measured round trips rose from 4 ms to between 10 and 21, and thousands of groups were reseated. A reviewer (a model) found the same with syncs, in the simulator: 3 ms more on each made 733 "late" moves, which gained nothing.

**Cause.** A gauge rose when six of eight samples agreed, and a node whose every turn is full adds the same wait to each. The planner also added the node's present sync time to every call.

**Fix.** A sample counts toward a rise only for what exceeds four times the strain of both ends. The planner goes by the least that its syncs have averaged since the node started.

**Cost.** A path that grows under load is believed in full only once the load has eased. A disk that becomes slower for good isn't, until a restart, so its groups move later than they might.

**Tests.** `TestAStandingQueueDoesNotLengthenAPath` and `TestSyncsThatALoadHasSlowedMoveNoGroup`.
