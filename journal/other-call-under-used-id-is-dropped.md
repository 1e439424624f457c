# Another call under a used ID was saved, and then dropped

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** Two different puts reached two sites under one ID. Both were answered as saved, and one never took effect.

**Cause.** The merge took any write whose ID had a record for a repeat.

**Fix.** A repeat must have the same method, argument and player. Any other call is applied, and recorded under a key derived from those, where its own repeats find it. Two sites can't give the 409 without talking, which a cut-off site can't do, so the saved write comes first.

**Test.** `TestTwoCallsUnderOneIDBothCountOnce` in `state`.

**Cost.** In a causal group the 409 comes only from a site that has seen the first call.
That falls short of the 409 that is promised, and has no fix: to a cut-off site the second call looks like any first one, which it must take. Sites that reach the owner could give it, but only if every write with an ID waited for the owner, as in a strict group. `TestAnotherCallUnderAUsedIDIsRefusedAtACutOffSite` is expected to fail.
