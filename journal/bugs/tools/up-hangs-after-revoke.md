# `up` never resumed a cluster with a revoked edge

**Found by** an independent tester (a model), working on the commands.

**How it showed.** After `revoke e2`, a second `up` on the folder wrote no `cluster.json`, and blamed the regionals.

**Cause.** `up` waited until every node took calls. A revoked one runs, but never will.

**Fix.** While it waits, `up` reads the members from the regionals in turn, and stops waiting for those that are removed. It still starts them, as they ran before the stop, and `drain --undo` can take back one that was only removed.

**Test.** `TestUpResumesWithoutTheNodesThatAreShutOut` in `e2e`.

**Cost.** A removed node may not be ready yet when `up` says that the cluster is.
