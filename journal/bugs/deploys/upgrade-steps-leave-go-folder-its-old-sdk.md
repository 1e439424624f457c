# The changelog's steps for migrations failed in a Go folder

**Found by** an independent tester (a model), working on restores.

**How it showed.** In a folder that the fifth release had made, the step from a hook to a named migration failed with "Migration undefined".

**Cause.** A Go function builds with its folder's copy of the SDK, and no step said to replace that.

**Fix.** The steps have the command, and also name scheduled backups, whose old command can't read a migrated group.

**Test.** `TestTheChangelogsStepsGiveAnEarlierGoFolderMigrations` runs the command as the changelog has it.

**Cost.** None.
