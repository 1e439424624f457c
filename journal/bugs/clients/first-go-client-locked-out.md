# A burst of calls locked the first release's Go client out of a causal group

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** On upgraded nodes, 2,000 overlapping calls left it a session of 95 KB, and every later call failed with `too_large`.

**Cause.** It can't read the newer tokens, so it joins them, and the entry refused the list.

**Fix.** The entry [folds a long list](typescript-added-sessions-wedge-group.md), and its answer's token replaces it.

**Test.** `TestALongListOfTokensIsMergedAndNotRefused`.

**Cost.** Over plain HTTP a request's head still ends at 64 KiB, which is about 1,200 overlapping calls of that client. The changelog gives the step.
