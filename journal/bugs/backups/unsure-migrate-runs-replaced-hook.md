# `import --unsure migrate` ran a hook that it had not named

**Found by** an independent tester (a model), working on recent fixes. No release had it: [an earlier fix](import-skips-dropped-hook-under-next-hook.md) caused it.

**How it showed.** An import asked about a good hook. The group then also got a later, bad one, which a deploy had mended before any call.

**Cause.** The answer was stored as a postponement, which owed every hook since.

**Fix.** A postponement lists the hooks that the group is spared. One function, `Archive.Gets`, says which an import owes, for both the refusal's text and the owner.

**Test.** The story "a group is imported from before a dropped hook, and a bad one that was mended", which failed without the fix, and `TestAGroupGetsJustTheHooksThatItOwesInAnyHistoryOfFiveDeploys`.

**Cost.** A list in a postponement, at cluster version 7.
