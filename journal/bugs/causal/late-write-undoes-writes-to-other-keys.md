# One late write undid saved writes to other keys

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** After a migration that draws a number for each key, one late put reset every key behind its own.

**Cause.** One more key shifted all later draws, so all those keys differed, and their former values were put over the live ones.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a migration with messages, chance and lifetimes meets a cut-off site's writes".

**Cost.** See that entry.
