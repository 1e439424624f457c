# A restore that another had stopped advised running it again

**Found by** an independent tester (a model), as a lead, and shown by a test.

**How it showed.** The first of two restores ended with "run it again with --overwrite", which would have undone the second.

**Cause.** Every failure got that advice.

**Fix.** It says that the later restore takes its place.

**Test.** The end of `TestABackupThatOverlapsARestoreIsPartial` in `e2e`.

**Cost.** None.
