# Every node kept the methods of each old version in memory

**Found by** a maintainer, while mending [joins after many deploys](../deploys/no-node-can-join-after-many-deploys.md).

**How it showed.** 1,000 versions of 100 methods took 8.3 MiB on every node, outside its budgets.

**Cause.** The catalog kept each version twice: as its entry, to pass on, and decoded.

**Fix.** Those entries are read from the disk when a peer asks for them. A replaced version keeps only how its methods differ from an earlier one's table, and gets a table of its own past eight differences.
At first only versions with the very same methods shared them.

Reading old methods from the disk was rejected: a call to an unknown method asks whether any version had it, so any player could make the loop read them all.

**Test.** `TestVersionsWithTheSameMethodsTakeLittleMemory` and `TestVersionsWithOtherMethodsTakeLittleMemory` hold those 1,000 to 1 MiB. `TestReplacedVersionsKeepTheirMethods` checks random histories.

**Cost.** A deploy still takes a few hundred bytes on every node, and one that changes over eight methods about 45 more for each method of its function.
