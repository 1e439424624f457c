# A restore renumbered a function's versions

**Found by** an independent tester (a model), working on backups.

**How it showed.** After an upgrade, a function had the same code as versions 1 and 2. A restore made one of them, so a hook that tests `from < 3` ran again: 1,000 cents became 100,000.

**Cause.** The root ignores a deploy of the current code, and the restore planned for that.

**Fix.** A restore's deploy that names the next version always makes it. The command checks each number that it gets.

**Test.** `TestARestoreGivesEachVersionItsNumber` and `TestMissingVersions`.

**Cost.** Such a backup needs a cluster at version 7. A cluster that was renumbered by an earlier restore counts as having other versions.
