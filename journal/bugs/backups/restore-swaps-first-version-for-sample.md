# A restore put a sample in the place of a game's own first version

**Found by** an independent tester (a model), working on the operator's tools. No release had it: [an earlier fix](new-samples-block-old-backup.md) caused it.

**How it showed.** A cluster without samples had its own `inventory`, with a migration. Its backup was restored into one with the samples. `rollback` then ran the sample on the game's groups.

**Cause.** The restore asked only whether the cluster's first version was a sample, and not whether the backup's was.

**Fix.** A sample stands in only for a module that is the first version of all five samples' names in the backup. Any other is a different history, which is refused for a function that migrates, as it was before.

**Test.** `TestAGamesOwnFirstVersionIsNoSample`.

**Cost.** Such a backup needs a cluster without the samples.
