# Removing a dead site's buddy made every backup partial

**Found by** an independent tester (a model), working on backups.

**How it showed.** An edge was down, and backups were whole. A neighbour was then retired with a plain `remove`. Each later backup named all 30 of the first edge's causal groups, though no write was missing.

**Cause.** An export needs the word of a site, or of all its buddies. A buddy that had been removed counted as a lost disk, however it had left.

**Fix.** `remove` tells the root that the drain was over, and the member's record keeps that. Such a disk held no uncommitted write and took no more, so an export needs no word from it.

**Test.** The simulator's stories "a site is out, and its buddy is removed after a drain" and "…removed as dead during a drain".

**What we didn't do.** The root can't infer this from a removal that follows a drain: the node may have died half way through.

**Cost.** A field in the request and in the member's record. A buddy that an earlier release removed, or whose name has been drained and removed again, still counts as lost.
