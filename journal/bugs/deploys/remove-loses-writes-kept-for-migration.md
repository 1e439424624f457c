# `remove` threw away the writes that `failed` listed as kept

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A migration failed on a site's write. The site and its buddy were removed, and the write was gone.

**Cause.** The write was only with those two, and a drain looked only at seats.

**Fix.** [Writes commit before the migration runs](deploy-loses-causal-adds.md), and [a drain waits for pending writes](../causal/two-removes-lose-saved-causal-writes.md).

**Test.** The simulator's story "a migration fails only on the writes of a site that was cut off".

**Cost.** A migration that fails on such a write now stops its whole group until it is mended, as in a strict group.
