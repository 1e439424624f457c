# A backup exited 0, and no restore would take its groups

**Found by** an independent tester (a model), working on restores.

**How it showed.** An abandoned restore had taken a step off the list, and missed 300 groups that had had it. The next backup saved them. Its restore into a new cluster failed for all 300, and they then read as empty.

**Cause.** A restore's import was held to the current code's steps, as an operator's is. But a backup brings the writer's version along.

**Fix.** A restore brings a group back as it was: [ahead of its code](abandoned-restore-runs-old-code-on-hooked-keys.md), and whole once that version is deployed again. Such a backup needs its own versions, so a cluster with others refuses it before anything changes.

**Test.** `TestGroupsThatARestoreHasMissedTakeNoCallsAndAreBackedUpWhole`, and the story *a restore brings back a group that was ahead of its code*.

**Cost.** A flag in the archive.
