# A rollback that was undone made a group skip its postponed migration

**Found by** an independent tester (a model), working on deploys.

**How it showed.** A site was out, so a causal group's migration was postponed. The next deploy dropped the hook. The function was then rolled back to before the hook, and forward to the code without it. The group never migrated, though it was called under every version.

**Cause.** Under the rollback the group owed nothing, so its postponement ended without a trace. And once the rollback's code had written it, the search for a missed hook stopped at that version, which is later than the hook's.

**Fix.** The header notes that a postponement has ended after a rollback. For such a group, and for a postponed one, [the search](../../decisions/deploys/which-migration-is-owed.md) goes back to the last version that its writer and the current code both descend from. Archives carry the note.

**Test.** The stories "a postponed hook is dropped, rolled back and rolled forward" and "a group is restored that was saved while its postponed hook was rolled back, or forward again". `TestNoCodeMeetsAnotherFormInAnyHistoryOfFiveDeploys` had left out every history that rolls forward, and now has them.

**What we got wrong.** Those histories broke the first fix twice. With two hooks, a rollback to the first and one to the second, it ran the first hook again, and then not at all.

**Cost.** A flag in the header and in archives, at cluster version 7. A group that had the hook after a rollback gets it again after the next rollback and return, if the old code wrote it in between.
