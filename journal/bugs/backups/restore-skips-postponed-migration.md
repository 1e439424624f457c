# A restore skipped a postponed migration

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A migration was postponed, and the next deploy dropped its hook. The backup went into a cluster that had only that last code, which then found none of three notes.

**Cause.** A restore insisted on the backup's versions only if the latest had a hook.

**Fix.** It also insists if any group of the function has a postponed migration. An import refuses such an archive unless the hook is there.

**Test.** `TestMissingVersions` and `TestAPostponedMigrationMustBeWhereItsArchiveGoes`.

**Cost.** Such a backup needs a cluster that lacks the function.
