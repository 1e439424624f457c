# A retried add survived its own client's delete

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** An add ran at two sites under one ID, and the client then took the count at the second. The count came back. The method also wrote a key that differed from run to run.

**Cause.** The second site's delete was told of the add only if both runs had the very same effects.

**Fix.** A write's record keeps what it added to each counter. A repeat echoes those sums, for each counter that its own run added to. Records of earlier releases are still compared whole.

**Test.** `TestADeleteTakesAnAddWhoseRunsDiffer` and `TestARepeatOfAnAddThatTheSecondReleaseCounted` in `state`.

**Cost.** About 13 bytes of record for each counter, in place of 8 for the write. Records and archives have a new layout.
