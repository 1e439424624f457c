# After a restore, a hook took old keys for new ones

**Found by** an independent tester (a model), working on restores.

**How it showed.** A hook converted groups `if from < 2`. A restore went back to the code of version 1, as version 7, and a group was written. When the hook was deployed again it saw 7, and left the group unconverted: 11 where 1100 was due.

**Cause.** A restore gives old code a new number, and the hook was told that.

**Fix.** It is told the number under which that code was first deployed. Rollbacks of earlier releases keep their own numbers, so that nodes agree during an upgrade.

**Test.** `TestCodeWithAHookComesBackAfterARestore`.

**Cost.** In a cluster that a backup has filled, those rollbacks get their first numbers too.
