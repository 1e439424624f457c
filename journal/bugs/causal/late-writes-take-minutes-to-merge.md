# After a cut and a deploy, sites took minutes to agree

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** 3,000 late writes, every other one a repeat, merged at three a second.

**Cause.** Each repeat ended a batch, and each batch cost two migrations of the whole group.

**Fix.** [A group now migrates only once its streams are closed](../deploys/deploy-loses-causal-adds.md), so no write is late.

**Test.** The simulator's story "a cut-off site deletes what a write put that the new code has run too". No test times the merge: there is no migration in it any more.

**Cost.** See that entry.
