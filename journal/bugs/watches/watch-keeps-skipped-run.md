# A watch went on showing a run that the merge had skipped

**Found by** an independent tester (a model), by reading. The simulator showed it.

**How it showed.** A request ran at a cut-off site and at the owner, with different results. After healing, the site's watcher kept the site's result.

**Cause.** Both runs had given the group the same version, and a held read waited for a later one.

**Fix.** A held read [runs again after a second](watch-misses-passing-time.md). In a causal group it is now answered if the result differs, whether or not it asked for the time.

**Test.** The story "a watcher has seen a run that the merge skips, at the version that the other run has".

**Cost.** A watched causal read that asks for randomness is answered about once a second.
