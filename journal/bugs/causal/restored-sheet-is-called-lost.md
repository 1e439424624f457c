# A session is told that a local write is lost, though the restore has brought it back

**Fixed. Found by** an independent tester (a model), by reading, and then shown in the simulator.

**How it showed.** A local write was saved, and its group was exported and imported. Its session, which still named the sheet, got `session_lost`.

**Cause.** An archive didn't say which sheets it held, so every sheet from before an import counted as undone.

**Fix.** An archive's lineage has the group's rows of merged sheets. A session is lost only if some archive since lacked what it names.

**Test.** The story "an import brings back a sheet as far as it was merged", with its mutant.

**Cost.** Some 20 bytes in an archive for each row. Sheets that were merged before cluster version 9 have no row, and still count as undone.
