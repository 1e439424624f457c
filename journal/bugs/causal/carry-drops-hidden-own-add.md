# A cut-off site's add to a renewed counter was lost

**Found by** an independent tester (a model), checking a record of clients' calls.

**How it showed.** A cut-off site added 500 to a counter of 1, and renewed it twice. The first renewal was sent to the owner too. There the counter ended, and an add of 20 began the next. After the cut it was 21, not 521.

**Cause.** The skipped renewal [hid](retried-take-loses-saved-adds.md) the 500 from the second, which rightly left it in its stream's share. But when the two counters [were joined](carried-add-counts-twice.md), that whole share was dropped. That was meant to keep the adds of the put's own call from counting twice.

**Fix.** Only those adds are taken out.

**Test.** `TestAnAddThatASkippedRenewalHidIsCarriedOver`, and `TestACounterWhoseRenewalsAreSentAgainHasEveryAdd` with random histories. `TestTheAddsOfALatePutsOwnCallCountOnce` holds what the old rule was for.

**Cost.** None.
