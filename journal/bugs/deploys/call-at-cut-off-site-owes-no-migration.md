# A group that only a cut-off site had read missed a hook that was then dropped

**Found by** an independent tester (a model), working on the operator's tools. One case is open, and has no fix.

**How it showed.** A site was cut off, and a hook was deployed. The developer read every group, this one at that site, and dropped the hook. The group never migrated, so the new code didn't find its keys.

**Cause.** The site had not heard of the deploy, and the owner had not heard of the read. To both, nobody had called the group under the hook's version.

**Fix.** Each deploy has a date, and a site's renewal gives the time and the version of its last read. The group then owes the hooks that had been deployed by that time. A site that knows it is cut off stores that read, so a restart keeps it.

The owner may be called before the site is back. It now skips a dropped hook only once every site with a stream has said that it is past it. If one is silent, the group owes the hook.

**What remains has no fix.** A site with no stream is unknown to its owner. Take two runs, in which it is read in the cut, or is not. The owner gets the same in both, and must take a write under the later code. In the second, nobody has called the group, and the docs promise that it never gets the hook: programs withdraw a bad hook that way. So it skips the hook in the first too, and to run it afterwards could overwrite what the later code has saved.
The same holds for any group whose owner is cut off from both deploys. Such a read names the old version in `Tagalong-Function-Version`, so a sweep can tell that it doesn't count.

**Test.** The stories of `deploys_dropped_test.go`, and `TestAReadAtACutOffSiteOwesItsHooksInAnyHistoryOfFiveDeploys`. `TestAReadAtACutOffSiteWithNoStreamOutlastsALaterWrite` is expected to fail.

**What we got wrong.** At first every such report marked the migration as postponed. A busy site is read during each deploy, so a failing hook could then no longer be mended by dropping it. A report under the hook's own version now only begins the migration.

**Cost.** About seven bytes in the renewal of a site that has been called, at cluster version 7. A group whose site with a stream is out gets a dropped hook even if nobody called it, and runs its old code until that site is back. A rollback still withdraws the hook.
