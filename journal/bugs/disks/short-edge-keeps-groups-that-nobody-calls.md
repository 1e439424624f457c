# An edge that is short of disk keeps groups that nobody calls

**Open in part.** **Found by** an independent tester (a model), working on the fix of [short-edge-keeps-its-replicas](short-edge-keeps-its-replicas.md). The sixth release has it too.

**How it shows.** An edge has 60 MiB free, beside three empty ones. Thirty groups grow there by messages or timers. None leaves, and the edge exits within a minute. Groups that grow by calls all leave.

**Causes.** A message's commit never asked whether a voter was short. And an owner sheds only groups that clients have called, since shedding was built for a busy node.

**Fixed.** A message now counts as any other run does, so a short *follower* is replaced. The story "an edge that is short of disk loses its replica of a group that grows by messages" tests that.

**To try.** Let an *owner* that is short of disk shed any group that it writes, however few clients call it.

**Test.** `TestAnOwnerThatIsShortOfDiskGivesAwayAGroupThatGrowsByMessages` is expected to fail.
