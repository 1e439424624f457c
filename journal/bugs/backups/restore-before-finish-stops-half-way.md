# A restore stopped half way in a cluster whose upgrade was unfinished

**Found by** an independent tester (a model), working on backups.

**How it showed.** A receiver was overwritten, and its sender's archive was then refused as needing version 6.

**Cause.** Only each group's owner compared versions, and only each deploy.

**Fix.** The plan works out the version that the archives, the manifests and the modules' imports need, and refuses a cluster below it.

**Test.** `TestARestoreChangesNothingInAClusterWhoseVersionIsTooLow`.

**Cost.** The command decodes the modules that it will deploy, and may ask for the cluster's status.
