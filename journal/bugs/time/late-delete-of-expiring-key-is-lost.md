# A late delete of a key with a lifetime was lost

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A player who had left at a cut-off site was present again after the heal.

**Cause.** The former values were migrated at the present time. The key had ended in both states, so they didn't differ.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a delete is late for a renaming, and for its key's old end".

**Cost.** See that entry.
