# A new cluster's samples made it refuse an earlier release's backup

**Found by** an independent tester (a model), working on backups.

**How it showed.** A studio had deployed its own `inventory`, with a migration, over the sample. A new cluster of the next release refused its backup.

**Cause.** The samples' code differs between releases, so the two clusters disagreed on version 1.

**Fix.** This release's sample may stand for the backup's version 1, if the backup has later ones. Groups that the backup's version 1 wrote count as written by it, so their migration is told the same numbers.

**Test.** `TestARestoreGivesEachVersionItsNumber`.

**Cost.** In the new cluster, a rollback to version 1 gives the sample.
