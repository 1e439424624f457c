# A restore erased the messages that its own deploy had set free

**Found by** an independent tester (a model), working on backups.

**How it showed.** Saved messages were waiting for a function that the cluster lacked. A restore deployed it, they ran on new groups, and the import replaced those.

**Cause.** Only `--overwrite` held the cluster's groups, and only after the deploys.

**Fix.** Every restore first holds all groups.

**Test.** `TestAMessageThatWaitsForARestoredFunctionRunsOnItsState` in `e2e`.

**Cost.** Other functions' messages wait until the restore ends, or for a day if it is interrupted and not run again.
