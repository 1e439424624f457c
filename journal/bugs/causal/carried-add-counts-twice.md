# An add that was carried over counted twice

**Found by** an independent tester (a model), checking the fixes for late writes. The [retained values](../../decisions/bounded-and-causal/retained-values.md) caused it.

**How it showed.** Two cut-off sites prolonged a counter, which ended at the owner and was begun again there. An add of 500 that only the second site had seen counted twice.

**Cause.** The first site's put carried that add into the live counter as a new one. The second site's put included it, and didn't recognize it.

**Fix.** A stream's share is carried over whole, with its versions and totals, under an alias of the stream. A put or delete matches what it had seen by stream and version.

**Test.** `TestAnAddThatIsCarriedOverIsTakenByTheSiteThatHadSeenIt`.

**Cost.** A counter holds one more share for each stream of each counter that it has absorbed, until every site has seen those.
