# A group that only a cut-off site had read missed a hook that was then dropped

**Found by** an independent tester (a model), working on the operator's tools. One case is open, and has no fix.

**How it showed.** A site was cut off, and a hook was deployed. The developer read every group, this one at that site, and dropped the hook. The group never migrated, so the new code didn't find its keys.

**Cause.** The site had not heard of the deploy, and the owner had not heard of the read. To both, nobody had called the group under the hook's version.

**Fix.** One rule for owners, copies and sites: [a group owes each hook that was current at one of its calls](../../decisions/deploys/which-migration-is-owed.md#calls-that-went-without-a-hook). Every node logs when it ran calls, holds that against the deploys that it learns of later, and tells the owners.

The owner may be called before the node is back. While a site with a stream is silent, it answers reads by the old code.

**What remains has no fix while a hook can be withdrawn.** The node's word may come after later code has written the group, or never. Take two runs, in which the group is called in the cut, or is not. The owner gets the same in both, and must take a write, of a new method too, or one edge that is out would stop its groups. In the second, the docs promise that the group never gets the hook: programs withdraw a bad hook that way. So it skips the hook in the first too, and to run it afterwards could overwrite what the later code has saved.

The word never comes if the node loses its log. That is so with a lost disk, and past 256 MiB, since any log has an end. A crash loses the part that isn't synced, which in a cut is about a second. We didn't make each read wait for a sync, which would close only that gap.
Such a call names the old version in `Tagalong-Function-Version`, so a sweep can tell that it doesn't count.

**Test.** The stories of `deploys_dropped_test.go`, `TestAReadAtACutOffSiteOutlastsManyLaterOnes` and `TestAReadAtACutOffSiteOwesItsHooksInAnyHistoryOfFiveDeploys`. `TestAReadAtACutOffSiteOutlastsALaterWrite` and `TestAWriteAtACutOffSiteOwesItsHookAfterALaterWrite` are expected to fail.

**What we got wrong.** At first only a site reported, in its renewals, and only its last 128 bursts of reads. That missed a cut-off owner, and didn't say which hook was owed.

Every such report also marked the migration as postponed. A busy site is read during each deploy, so a failing hook could then no longer be mended by dropping it. A report under the hook's own version now only begins the migration.

We also took a silent site for one that had been read, [which lost data](withdrawn-hook-runs-on-idle-group.md).

**Cost.** At cluster version 7, a call costs a look-up in a map. A node stores a name and about ten bytes for each group and second with calls. It reads the root once that is over 4 MiB, and syncs it each second while a peer is out.
A bad hook that is dropped, and not rolled back, now reaches a strict group that was called under it beyond a cut, as it would have with no cut.
