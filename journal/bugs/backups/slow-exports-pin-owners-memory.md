# Slow exports kept other groups' writes in memory

**Found by** an independent tester (a model), working on backups.

**How it showed.** Beside 64 slow downloads and steady writes, an edge of 256 MiB took 316.

**Cause.** Each export of several parts holds a snapshot of the store, which keeps its two newest layers after they have been retired. Nothing counted those.

**Fix.** A new export of that kind is refused as `overloaded` while snapshots keep over three layers' worth. `backup` waits and tries again.

**Test.** `TestASnapshotIsCrowdedWhileOthersKeepManyRetiredLayers`.

**Cost.** A few stalled downloads can keep a busy node from exporting other large groups, for up to 40 s after their last request.
