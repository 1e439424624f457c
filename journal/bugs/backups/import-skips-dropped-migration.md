# A player who was restored from before a dropped hook had no gems

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A group was exported. One deploy migrated its keys, and the next dropped the hook. `import` exited 0, and the new code found none of the old keys.

**Cause.** A dropped hook was owed only by a state whose migration had been postponed.

**Fix.** A plain import [asks](../deploys/import-reruns-withdrawn-hook.md). With `--unsure migrate` it marks its keys as owing the last hook that they have missed, in the same way. If that hook fails, the failure is now stored at every level, so that a later hook can replace it.

Always refusing, as `patch` does, would leave no way to restore the player. Owing every missed hook would run one that a later deploy had mended. A whole restore needs neither, since it turns the code back too.

**Test.** "an import asks about a hook that has been dropped", in `TestImportsAndPatchesUndoNothingUnseen`.

**Cost.** None. It needs cluster version 7. Keys of code that the cluster never had still get only the current version's hook.
