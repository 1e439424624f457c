# A cut-off site refused a group that had been idle through four deploys

**Found by** an independent tester (a model), who tried to break [the fix that frees old versions](nodes-load-every-old-version.md). That change caused it.

**How it showed.** A causal function kept its migration through four deploys. A site that was then cut off answered 503 for a group that nobody had called meanwhile, for as long as other functions were in use.

**Cause.** The group's code wasn't loaded, so the site began a load and passed the call to the absent owner. By the next call the module had been put out again.

**Fix.** An old version that is in the cache counts as loaded, and its call waits for it to be opened.

**Test.** `TestAnOldVersionThatTheCacheHasTakesCallsAtOnce`.

**Cost.** None. The cache keeps the 64 old modules that were opened last; code that is older than those, and than three migrations, needs the cut to end.
