# An import ran the bad hook whose damage it was to repair

**Found by** an independent tester (a model), working on recent fixes. No release had it: [an earlier fix](../backups/import-skips-dropped-migration.md) caused it.

**How it showed.** A hook wiped a player's gems, and the next deploy dropped it. An import of her earlier state succeeded, and the hook wiped them again.

**Cause.** Every import owed the last hook that it had missed. But a hook that has done its work and one that was bad leave the same history of deploys and calls, so either guess loses data.

**Fix.** The node refuses such an import before it changes anything, and names the version. `--unsure migrate` sets a flag in the archive, by which the group owes the hook. `--unsure keep` sets [another](../backups/unsure-keep-applies-shorter-life-span.md). After a rollback there is nothing to ask.

**Test.** "an import asks about a hook that has been dropped", in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** A flag in archives, at cluster version 7. A program that imports such an archive now gets `conflict`, and only the command can give the answer.
