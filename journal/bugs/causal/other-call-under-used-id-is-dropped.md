# Another call under a used ID was saved, and then dropped

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Two different puts reached two sites under one ID. Both were answered as saved, and one never took effect.

**Cause.** The merge took any write whose ID had a record for a repeat.

**Fix.** A repeat must have the same method, argument and player. Any other call is applied, and recorded under a key derived from those, where its own repeats find it. Two sites can't give the 409 without talking, which a cut-off site can't do, so the saved write comes first.

**Test.** `TestTwoCallsUnderOneIDBothCountOnce` in `state`.

**The 409** at first came only from a site that had seen the first call. Now a write whose ID may have been used [runs at the owner](../../decisions/bounded-and-causal/causal-writes-at-the-owner.md), which gives it (`TestByDefaultAnotherCallUnderAUsedIDNeverSucceeds`).
A cut-off site still takes the second call, which looks like any first one. We long called that unfixable, but that assumed that the merge must apply it. A `local` result isn't promised. So since cluster version 7 the merge keeps such a write, [its session is told](refused-write-goes-untold.md), and its resend gets the 409 (the story "two sites take different calls under one ID"). A site marks those writes, since one that it has [called saved](far-site-applies-two-calls-under-one-id.md) must still be applied.
