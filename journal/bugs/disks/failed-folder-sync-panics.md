# A node panicked when its disk failed as Pebble changed manifests

**Found by** an independent tester's check of power cuts, on a new seed.

**How it showed.** One node ended with "panic: sync …/store: input/output error", and not with the usual line that its disk had failed. Nothing was lost.

**Cause.** Pebble panics if it can't sync its folder after moving a marker. The store kept only the failures of Pebble's logs from it.

**Fix.** A folder's failures stop the store in the same way.

**Test.** `TestAFolderThatCannotBeSyncedAsPebbleChangesManifestsStopsTheStore`.

**Cost.** None.
