# An abandoned restore left old code running on keys that a hook had converted

**Found by** an independent tester (a model), working on restores.

**How it showed.** A restore across a `Migrate` hook was killed once it had turned the code back, and then abandoned. 300 of 300 groups that held 100 gems answered 0, and took writes.

**Cause.** A state was compared with the code by its named steps alone, and a hook has no name.

**Fix.** Each version knows the last hook that its states have had, and the last that its code takes. A state that has had a step or a hook which the code lacks is *ahead*, and refuses calls. The refusal names the version to bring back.

Earlier releases rolled back across hooks, and have served those groups since, so their versions take every state. A restore deploys such a history anew, which would strand the same groups. So an archive says whether its group was ahead, and one that wasn't is marked as taken by the current code. So is an import with `--hooks`.

Code that a cluster has never had would pass for a successor of its hook. A restore of another cluster's history over a function with a hook is therefore refused, before it changes anything.

**Test.** `TestGroupsThatARestoreHasMissedTakeNoCallsAndAreBackedUpWhole`, `TestAStateIsAheadOfCodeThatLacksItsHook`, and the story *a restore goes back before a hook, and misses a group that has had it*.

**Cost.** One comparison, in calls to a group that an earlier version wrote. A missed group refuses calls even if the two versions' hooks are alike, since nothing can tell.
