# A postponed migration that failed was forgotten

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A migration was postponed, and the next deploy dropped the hook. The site returned, and the hook threw. The new code then answered from the unmigrated keys, and `failed` listed nothing.

**Cause.** Recording the failure cleared the postponement, which was the only sign that a dropped hook was owed.

**Fix.** A failure leaves the postponement. Calls fail with its cause until a deploy with another hook, a rollback or a patch mends it. A site that sees the failure passes its reads to the owner.

**Test.** The simulator's story "a postponed migration is dropped, and then fails", which failed without the fix.

**Cost.** A deploy that only drops the failing hook no longer frees such a group. An empty hook does.
