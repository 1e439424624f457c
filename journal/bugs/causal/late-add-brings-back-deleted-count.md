# A late add brought back a count that was deleted

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A counter of 10 was moved by a migration and taken. A cut-off site's add of 1 then made it 11.

**Cause.** The migration stored a plain value, so the difference was merged as a put of the whole sum.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a pot is moved with a put, and taken, while a cut-off site has an add to it".

**Cost.** See that entry.
