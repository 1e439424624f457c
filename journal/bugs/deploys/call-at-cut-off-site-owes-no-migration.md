# A group that only a cut-off site had read missed a hook that was then dropped

**Found by** an independent tester (a model), working on the operator's tools. Some cases are open.

**How it showed.** A site was cut off, and a hook was deployed. The developer read every group, this one at that site, and dropped the hook. The group never migrated, so the new code didn't find its keys.

**Cause.** The site had not heard of the deploy, and the owner had not heard of the read. To both, nobody had called the group under the hook's version.

**Fix.** Each deploy has a date, and a site's renewal gives the times and the version of its reads. The group then owes the hooks that were current at those times. A site that knows it is cut off stores its reads, so a restart keeps them.

The owner may be called before the site is back. While a site with a stream is silent, it answers reads by the old code.

**What remains has no fix while a hook can be withdrawn.** Take two runs, in which a site is read in the cut, or is not. The owner gets the same in both, and must take a write under the later code. In the second, nobody has called the group, and the docs promise that it never gets the hook: programs withdraw a bad hook that way. So it skips the hook in the first too, and to run it afterwards could overwrite what the later code has saved.
The same holds for any group whose owner is cut off from both deploys. Such a read names the old version in `Tagalong-Function-Version`, so a sweep can tell that it doesn't count.

A site also forgets all but its last 128 bursts of reads, to bound its renewals. A site that learnt the deploys' dates first could keep more, and send only one. That is not tried.

**Test.** The stories of `deploys_dropped_test.go`, and `TestAReadAtACutOffSiteOwesItsHooksInAnyHistoryOfFiveDeploys`. `TestAReadAtACutOffSiteOutlastsALaterWrite` is expected to fail, and so is `TestAReadAtACutOffSiteOutlastsManyLaterOnes`.

**What we got wrong.** At first every such report marked the migration as postponed. A busy site is read during each deploy, so a failing hook could then no longer be mended by dropping it. A report under the hook's own version now only begins the migration.

We also took a silent site for one that had been read, [which lost data](withdrawn-hook-runs-on-idle-group.md).

**Cost.** About 14 bytes for each burst of reads in a site's renewal, at cluster version 7.
