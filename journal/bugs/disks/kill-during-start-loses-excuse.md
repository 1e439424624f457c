# A kill during a node's first sync counted as a crash of its machine

**Found by** an independent tester (a model), working on disks and restarts.

**How it showed.** One regional was out, and a second was killed again and again just after it started. Births then stopped.

**Cause.** The first sync stores a farewell that needs the new run's watermark, but the watermark names that run only once the sync is over.

**Fix.** The farewell also accepts the watermark of the run before, if that was whole. No frame leaves while it stands.

**Test.** The story "one of three voters is dead, and another is killed as its first sync ends".

We didn't put a second run in the watermark: a new layout would have lost it at the upgrade.
