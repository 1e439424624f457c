# A migration ran after its deploy had been rolled back

**Found by** an independent tester (a model), on real nodes.

**How it showed.** A causal site was out, so a deploy's migration was postponed. The deploy was rolled back. When the site returned the migration ran all the same, and the restored code found none of the group's three notes.

**Cause.** A version counted as a rollback only if its code was that of the group's last writer. Here another deploy lay between that write and the bad one, so the rollback looked like a deploy that drops a finished hook.

**Fix.** A version with the code of any earlier one [goes on from that one](../../decisions/deploys/which-migration-is-owed.md). A hook from before it is still owed.

**Test.** The simulator's story "a postponed migration is rolled back, to later code than wrote the group", which failed without the fix. `TestNoCodeMeetsAnotherFormInAnyHistoryOfFiveDeploys` tries the rule on all short histories.

**Cost.** None.
