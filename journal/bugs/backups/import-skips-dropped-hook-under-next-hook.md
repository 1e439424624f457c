# An import skipped a dropped hook while another was deployed

**Found by** an independent tester (a model), working on the operator's tools. It was a gap in [the import's question](../deploys/import-reruns-withdrawn-hook.md).

**How it showed.** One hook renamed a key and was dropped. A later version had a hook for something else. An import from before both exited 0, and the player had no gems.

**Cause.** Nothing was asked if the current version had a hook.

**Fix.** An import asks about any missed hook that a deploy without one has followed. The refusal names all of them, and says that only the last would run. A function that keeps its hook in every version is still asked nothing.

**Test.** "an import asks about a hook that has been dropped", in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** More imports need an answer.
