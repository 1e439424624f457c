# `import --unsure keep` skipped a hook that it had not named

**Found by** an independent tester (a model), working on recent fixes. It was a gap in [an earlier fix](unsure-keep-ignored-for-postponed-hook.md).

**How it showed.** A group was saved while a good hook was postponed. A bad one followed, and was dropped. The import asked only about that, but `keep` skipped both.

**Cause.** The answer ended the whole postponement.

**Fix.** It [spares the group](unsure-migrate-runs-replaced-hook.md) only the hooks that were named. An archive lists those that it owed, and the refusal says which run either way. If it has no list, or another cluster's numbers, it is taken to owe all since its writer.

**Test.** The story "a group that owed a good hook is imported after a bad one has been dropped", which failed without the fix.

**Cost.** A list in archives, at cluster version 7.
