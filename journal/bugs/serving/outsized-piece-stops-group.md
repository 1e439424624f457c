# A snapshot's piece fit no frame

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** A voter paused amid its snapshot, while the group took 14 writes with results of 4 MB. It never caught up, and one more kill stopped the group.

**Cause.** The next piece carried all that had changed behind the cursor, with no bound.

**Fix.** A piece has 4 MiB at most, and one value more. What doesn't fit waits for the next, and no piece is the last until none is left.

**Test.** `TestWritesThatASnapshotMissedGoInBoundedPieces`.

**Cost.** A round trip for each 4 MiB.
