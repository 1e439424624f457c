# After an upgrade, a rollback was accepted and then stopped groups that had once had a hook

**Found by** an independent tester (a model), working on deploys.

**How it showed.** Under an earlier release a function had had a `Migrate` hook for one version. After the upgrade a rollback succeeded, and groups that had had the hook got 422 for every call.

**Cause.** Code that came back was taken for what it had been at its first deploy, though it had since served later states. And a deploy was checked only against the hook of the current version.

**Fix.** Code that comes back takes every state that it ever took. A next version is refused unless it takes every state that the current one takes.

**Not chosen.** To compare only with the hook that the current version's states have had. After A, X, B with a hook, and X again, that lets a rollback to A stop B's groups.

**Test.** `TestAnyVersionThatIsAcceptedTakesEveryStoredState`, on 2,000 random histories, and `TestARollbackAfterAnUpgradeMayUndoAnOrdinaryRelease`.

**Cost.** A deploy of a function that has ever had a hook decodes all its versions.
