# `--unsure keep` skipped a migration that can't have run

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** The first release had restored a migrated group. After the upgrade a further migration was deployed. `--unsure migrate` then ran the old step twice, and `keep` skipped the new one.

**Cause.** `keep` meant the function's latest version. The nodes knew which versions came after the upgrade, but the command wasn't told.

**Fix.** Deployments, and so backups, say which are `recent`. Only the others put a group in doubt, and `keep` means the last of them. If all are recent, as in a new cluster, it still means the latest.

**Test.** `TestKeepSkipsOnlyTheMigrationsThatMayHaveRun`. `TestGroupsThatTheFirstReleaseRestoredAreNotMigratedAgain` had demanded the skipped step, and now demands that it runs.

**Cost.** One more field in a deployment. An export from another cluster is judged by this one's history.
