# A delayed write can pass a local write at that write's own site

**Open. Found by** an independent tester (a model), trying to break the fix of [late-write-passes-local-write](late-write-passes-local-write.md).

**How it shows.** As there, but the delayed attempt reaches the same site while it is still cut off. It landed last 32 times of 32, in each of two runs.

**Cause.** The site logs a write's stops for the owner, and doesn't go by them itself.

**Not fixed.** No fix has been tried. The site could turn back an attempt whose session lacks a pending write that stops it. But a client repeats its stops with each local write. One that stops all IDs would then keep turning back its caller's other clients.

**Test.** `TestALocalWriteStopsAnAttemptAtItsOwnSite` was expected to fail.

**Ended.** The writes at a cut-off site that this needs were [removed](../../decisions/bounded-and-causal/leftover-writes.md). `TestACutOffSiteTakesNoWriteThatCouldGoWrong` demands their refusal.
