# A group that only a cut-off site had read missed a hook that was then dropped

**Found by** an independent tester (a model), working on the operator's tools. We undid three fixes before we changed the design.

**How it showed.** A site was cut off, and a hook was deployed. The developer read every group, this one at that site, and dropped the hook. The group never migrated, so the new code didn't find its keys.

**Cause.** The site had not heard of the deploy, and the owner had not heard of the read. To both, nobody had called the group under the hook's version.

**Extent.** A group of any level misses a hook if its only calls under that were answered by the old code, beyond a cut: reads at a site or a bounded copy, or any call at an owner that is cut off with its quorum. It doesn't help if the node is back before the drop, unless the group is then called. A hook that the next deploy replaces is missed in the same way.

Only [a site's write counted](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook), and only if the site is back before later code writes the group.

The keys stay in their old form, so a deploy that has the hook again mends them. Such a call names the old version in `Tagalong-Function-Version`, so a sweep can tell that it doesn't count.

**What failed.**

1. The owner took a silent site for one that had been read. A withdrawn hook [ran on groups that nobody had called](withdrawn-hook-runs-on-idle-group.md).
2. A site reported its last 128 bursts of reads. That missed a cut-off owner, and a read under a good hook [ran the bad one before it](late-write-runs-withdrawn-hook.md).
3. Every node logged its calls, and told each owner which hooks they had gone without. [A late report](late-report-runs-withdrawn-hook.md) ran a later bad hook, undid an import, and stopped groups with a hook that had been dropped for failing.

Each ended in a withdrawn hook that ran late and destroyed keys, which is worse than this bug. A fourth could mend those three cases one by one. But it would still run a bad hook on a group that was read under it, long after its developer had dropped it and repaired the damage. Nothing in the history tells such a hook from one that has done its work.

**One part has no fix while a hook can be withdrawn.** The node's word may come after later code has written the group, or never. Take two runs, in which the group is called in the cut, or is not. The owner gets the same in both, and must take a write, or one edge that is out would stop its groups. In the second, the docs promise that the group never gets the hook. So it skips the hook in the first too, and to run it afterwards could overwrite what the later code has saved. We have no such proof for a node that is back in time.

**Fix.** So a hook can no longer be dropped. Migrations are [a list that only grows](../../decisions/deploys/migrations-as-a-list.md), and a group owes each step whether or not it is called.

**Test.** The story "a group is called only beyond a cut while steps are deployed", and the simulator's ladder.
