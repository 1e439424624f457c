# A late write was applied in part

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Every write set two keys to one value, and they ended up different.

**Cause.** A migrated key was merged only if it differed, and the write's other keys in any case.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a write of two keys is late for the renaming of one".

**Cost.** See that entry.
