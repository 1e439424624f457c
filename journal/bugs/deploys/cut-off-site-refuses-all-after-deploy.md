# After a deploy, a cut-off site refused even reads

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A function with a migration was deployed, and an edge was cut off before the group's next call. It answered 503 to everything.

**Cause.** A site forwarded every call to a group that had yet to be migrated, with or without an owner in reach.

**Fix.** A site that can't reach the owner runs the code that its copy was written by. [No migration can commit](deploy-loses-causal-adds.md) while its stream is open.

**Test.** The simulator's story "a site is cut off after a deploy, before its group has been called".

**Cost.** The old code has to be loaded, or in the node's cache.
