# One function's stalled writes made a node refuse every causal write

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Writes that a migration failed on filled an edge's room for pending writes. Other functions' writes got 429 for as long as that lasted.

**Cause.** A site refused a write that found no room, though the owner was in reach.

**Fix.** It forwards the write, unless it is cut off. And [writes no longer stall](../deploys/deploy-loses-causal-adds.md) behind a migration.

**Test.** The simulator's story "a node's room for pending writes is taken by a group with no quorum".

**Cost.** Those writes take a trip to the owner.
