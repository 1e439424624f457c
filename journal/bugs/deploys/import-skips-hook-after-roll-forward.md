# An import skips a dropped hook if its release was shipped twice

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** Version 2 has a hook, 3 drops it, and 4 rolls back to 1. A group is exported. The code of 2 and of 3 is then deployed again. The file's import asks nothing and runs no hook, even with `--unsure migrate`. The player has 0 of 100 gems, which stay under their old key.

**Cause,** from reading. The last deploy counts as a rollback to 3, so `MigrationSince` passes over the hook's second deploy. It then stops, since 3 is older than the file.

**Fix.** Migrations are [a list that only grows](../../decisions/deploys/migrations-as-a-list.md), so no rollback crosses one. For histories that an earlier release has left, an import asks about every hook that was deployed since the file's version, whatever was rolled back.

**Test.** `TestHooksOfTheFifthReleaseCarryOver` in `e2e`, on a cluster and a file of that release.
