# Another call under a used ID was saved, and then dropped

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Two different puts reached two sites under one ID. Both were answered as saved, and one never took effect.

**Cause.** The merge took any write whose ID had a record for a repeat.

**Fix.** A repeat must have the same method, argument and player. Any other call is applied, and recorded under a key derived from those, where its own repeats find it. Two sites can't give the 409 without talking, which a cut-off site can't do, so the saved write comes first.

**Test.** `TestTwoCallsUnderOneIDBothCountOnce` in `state`.

**The 409** at first came only from a site that had seen the first call. Now a write whose ID may have been used [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md), which gives it (`TestByDefaultAnotherCallUnderAUsedIDNeverSucceeds`).
With local writes in a cut there is no fix. To the cut-off site the second call looks like any first one, which it has promised to take, and it can hear nothing that tells them apart. `TestAnotherCallUnderAUsedIDIsRefusedAtACutOffSite` is expected to fail.
