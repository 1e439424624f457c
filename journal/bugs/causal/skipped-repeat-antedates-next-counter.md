# A skipped repeat dated the next counter back

**Found by** an independent tester (a model), trying to break the fix of [dropped-add-antedates-next-counter](dropped-add-antedates-next-counter.md). No release has it.

**How it showed.** Two edges were out. One's add had also run at the owner, where the key was then deleted and begun again for a short time. The other's add of 500, for an hour, was gone after the merge.

**Cause.** A merge dates a key's birth back to its write's run, and did so even for a write that it skipped. The other site's second run then saw a counter from its future, and ended with it.

**Fix.** A skipped write dates nothing back.

**Test.** `TestASkippedRepeatLeavesTheNextCountersBirthAlone`.

**Cost.** One more lookup for each late write that is merged.
