# A restored group ran the migration that the restore had undone

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group's migration was postponed at a backup, and its hook had been dropped. A later deploy's hook deleted all keys, so the cluster was restored. The group then ran that bad hook, and was empty again.

**Cause.** A restore rolls the function back, and [that wasn't seen as a rollback](rolled-back-migration-still-runs.md).

**Fix and cost.** Those of that bug. The search goes on from the version that is repeated, so it finds the hook that the group owed at the backup.

**Test.** `TestNoCodeMeetsAnotherFormInAnyHistoryOfFiveDeploys` has this history.
