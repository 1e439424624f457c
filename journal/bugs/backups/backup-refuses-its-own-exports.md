# A backup's own exports crowded each other out

**Found by** an independent tester (a model), working on backups.

**How it showed.** Through a node of 2 GiB, every backup of an idle cluster with 400 large groups left out a tenth of them, as `overloaded`.

**Cause.** [Exports now reserve their memory](exports-pass-memory-budget.md), and `backup` asks for 64 at once. It repeated a refused one only four times, as for any fault.

**Fix.** An export that gets 429 waits for room, and goes on waiting for as long as other archives come. A restore's reads of message counts go the same way.

**Test.** `TestABackupWaitsForRoomForItsExports`.

**Cost.** At a node that refuses every export, each group takes 30 s to fail.
