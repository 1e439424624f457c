# A rollback that is undone makes a group skip its postponed migration

**Open. Found by** an independent tester (a model), working on deploys.

**How it shows.** A site is out, so a causal group's migration is postponed. The next deploy drops the hook. The function is then rolled back to before the hook, and forward to the code without it. The group never migrates, though it was called under every version. Its keys stay in the old form, which the code doesn't find. With no site out, it migrates.

**Cause,** from reading. Under the rollback the group owes nothing, so `pursueMigration` ends the postponement. Afterwards `missed` takes the hook for one that came and went while nobody called.

**Not tried.** Keep the postponed version through a rollback, and owe it again once the code in force descends from it.

**Test.** `TestAPostponedHookOutlastsARollbackThatIsUndone` in the simulator is expected to fail.
