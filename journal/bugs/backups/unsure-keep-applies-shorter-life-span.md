# `import --unsure keep` had a group deleted early

**Found by** an independent tester (a model), working on the operator's tools. No release had it: [the import's question](../deploys/import-reruns-withdrawn-hook.md) caused it.

**How it showed.** A bad hook was dropped, and the life span then shortened. A player who was repaired by `--unsure keep` was deleted under the short span, with no write.

**Cause.** The command said "keep" by naming the latest code as the archive's writer. That counted as a write under its life span.

**Fix.** The answer is a flag of its own, and the writer stays as it was.

**Test.** "an import asks about a hook that has been dropped", in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** A flag in archives, at cluster version 7.
