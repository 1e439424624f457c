# A late delete took a counter twice

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Old and new code both deleted a counter of 10, and 3 were added. The count was -7.

**Cause.** The late delete was merged as an add of minus what it had seen.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a pot is taken at a cut-off site, and again after a deploy".

**Cost.** See that entry.
