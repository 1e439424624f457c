# A late write made a migration send its message again

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A migration paid out a pot of 1,000. A late add of 1 had it pay another 1,001.

**Cause.** A message was left out only if the run without the writes made the very same one.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a migration with messages, chance and lifetimes meets a cut-off site's writes".

**Cost.** See that entry.
