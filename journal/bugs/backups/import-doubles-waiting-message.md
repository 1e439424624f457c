# In a restored cluster, an import added a second copy of each waiting message

**Found by** an independent tester (a model), working on backups.

**How it showed.** A backup with a failed message was restored into a new cluster, and its sender was then imported from the same backup. `failed` listed the message twice, and both could run.

**Cause.** The import took the file for another cluster's, and marked its message as imported. The restore had marked none, so the two counted as different.

**Fix.** In a restored group of the file's own name, a message with the same receiver, number, method and argument is the same.

**Test.** `TestAGroupThatWasRestoredIntoANewClusterKnowsItsBackupsMessage`.
