# A cut-off node kept a longer bound after a deploy had lowered it

**Found by** an independent tester (a model), working on the core.

**How it showed.** An edge was cut off while a deploy took a function's bound from five minutes to 2 s. It went on answering by the old bound, without writes of the new version.

**Cause.** A node knows the bound only from its own copy of the catalog, and the deploy didn't wait for nodes that were out of reach.

**Fix.** A lower bound is first announced in the root, and every node that hears of it applies it to the present version. The deploy goes on once all have heard, or the old bound has run out. It waits up to 5 s for that, and is otherwise refused, with a node's name and the time that is left.

**Test.** The simulator's story "a bound is lowered while a copy is cut off". The case that first showed this now ends at that refusal.

**What we didn't do.** Holding back the group's writes would stop them for up to an hour. Trusting no proof for more than 2 s would make a longer bound pointless.

**Cost.** While any node is out, a deploy or rollback that lowers a bound of over 5 s must be repeated once that bound has passed. The lower bound [holds from the first try](../deploys/refused-deploy-lowers-bound.md). The wait between two tries goes by the cluster's clock.
