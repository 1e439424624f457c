# An archive forgot that its group's migration was postponed

**Found by** an independent tester (a model), working on backups.

**How it showed.** A causal group's migration waited for a site that was out, and the next deploy dropped the hook. In a restored copy, the new code ran on the old keys.

**Cause.** Only a group that is marked as postponed looks back for a dropped migration. The archive lacked that mark, and an import cleared it.

**Fix.** The archive carries it, and the import sets it.

**Test.** `TestAnImportKeepsAPostponedMigrationOnlyIfItsArchiveHadOne`.

**Cost.** One flag in archives of format 3.
