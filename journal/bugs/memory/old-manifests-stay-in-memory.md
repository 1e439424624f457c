# Every node keeps the methods of each old version in memory

**Open,** in part. **Found by** a maintainer, while mending [joins after many deploys](../deploys/no-node-can-join-after-many-deploys.md).

**How it shows.** 1,000 versions of 100 methods took 8.3 MiB on every node, outside its budgets.

**Cause.** The catalog kept each version twice: as its entry, to pass on, and decoded.

**Fix.** Those entries are read from the disk when a peer asks for them. A version whose methods are those of the one before shares them. Those 1,000 now take under 1 MiB (`TestVersionsWithTheSameMethodsTakeLittleMemory`).

**What remains.** A deploy that changes a method's name or access keeps about 45 bytes for each method of the function, and every deploy a few hundred. A joining node holds all entries until it has the last.
Reading old methods from the disk was rejected: a call to an unknown method asks whether any version had it, so any player could make the loop read them all.

**Test.** `TestVersionsWithOtherMethodsTakeLittleMemory`, expected to fail.
