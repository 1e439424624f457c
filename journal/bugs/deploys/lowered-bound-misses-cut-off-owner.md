# A lower bound was deployed while a cut-off owner's copies kept the old one

**Found by** an independent tester (a model), on real nodes.

**How it showed.** An owner, its quorum and a reader's edge were cut off from the root. A deploy took the bound from 15 s to 2 s. A later read there missed a write of 5 s before.

**Cause.** The deploy took a node that had been silent for the old bound to hold no proof. But an owner needs only its own quorum to give new ones.

**Fix.** A node uses a bound only [for a time after it last read the root](../../decisions/deploys/leases-on-the-catalog.md). If two nodes or more are silent, the deploy waits that out too.

One silent node can get a proof only from nodes that have the notice, and their frames name the newer catalog. It used that proof though it had yet to fetch the catalog, which we showed in the simulator. It now doesn't, and an owner that is behind has each bounded read confirmed.

**Test.** The simulator's stories "a bound is lowered while a copy, its owner and their quorum are cut off" and "a bound is lowered while one copy hears from its owner, but not of the catalog". Both failed without the fix.

**Cost.** With two nodes out, a deploy that lowers any bound [waits](lower-bound-needs-second-try.md) for the old bound and a minute. Once the root has been out of a node's reach for 35 to 55 s, at the default bound, its bounded reads cost what strict ones do. So do an edge's first ones after a quiet minute. We didn't measure the effect on the game.
