# One edge that was out stopped a restore at a lowered bound

**Found by** an independent tester (a model), working on backups. It came with [the notice of a lower bound](../causal/cut-off-copy-keeps-longer-bound.md).

**How it showed.** A function had gone from a bound of an hour to 2 s before the backup. With one edge down, `restore` stopped at that deploy, in a new cluster too. No group was imported, and functions that it had already rolled back served unrestored data.

**Cause.** A restore deploys each version in turn. So it put the long bound in force, and then had to wait an hour to lower it. And it went on only past a `conflict`.

**Fix.** A version that a restore deploys keeps to the bound before it until the restore's last step. No node ever goes by the long one, so nothing is lowered.

If the cluster's own bound is longer than the backup's, the absent node may really be answering by it, and [the wait has no fix](../deploys/refused-deploy-lowers-bound.md). The restore [waits before it begins](restore-fails-on-bound-with-two-out.md). A function whose level can't be changed in the outage is left as it is and named, and the rest is restored.

**Test.** `TestARestoreLowersBoundsWhileAnEdgeIsOut` in `e2e`, and the simulator's story "a restore deploys a long bound, a short one and a long one, beside an outage". The case that first showed this still ends with that one function named.

**Cost.** After a restore that stops half way, the functions that it deployed keep to the earlier bound until the next restore or deploy.
