# After a restore into a new cluster, the repeat of a replaced local write runs again

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A cut-off site took two writes of one key, and they were saved. After a backup and a restore into a new cluster, a repeat of the first ran, and undid the second.

**Cause.** Only the key's stamp stopped that repeat, and an archive has no stamps. An import expired the IDs of the target's sheets, of which a new group has none.

**Fix.** An archive's horizon covers every ID that a merged sheet has answered.

**Test.** The story "a write that a sheet has replaced comes again in a copy of its group", with its mutant.
