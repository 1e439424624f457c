# A new owner read old keys with the new code

**Found by** an independent tester (a model), working on the operator's tools. No release had it: [an earlier fix](withdrawn-hook-runs-on-idle-group.md) caused it.

**How it showed.** A hook had been dropped while a site was silent. After a change of owner, one session read 100, 0 and 100, with no write.

**Cause.** Such reads get the old code. If that had yet to be loaded, the owner ran the new one.

**Fix.** The read waits for the load.

**Test.** The story "an owner that lacks the old code is read beside a silent site, after a hook has been dropped", which failed without the fix.

**Cost.** That wait.
