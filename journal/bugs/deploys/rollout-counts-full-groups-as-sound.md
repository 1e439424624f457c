# `rollout` counted writes that failed at a group's limit as sound

**Found by** an independent tester (a model), working as a studio's developer.

**How it showed.** Staged code filled its groups. All 20 of its calls got 422, and `rollout` showed 20 runs with no crash. `status` named nothing.

**Cause.** The sandbox counted a run as it returned, and never heard of the node's later checks. A run that passed the limit on time was counted as sound too, since its error is no function's.

**Fix.** The node tells the sandbox of each sound run whose effects it drops, by `Overturn`. That becomes a crash if it passed a limit of its group: on its size, its mail or its local keys. If it is put off, or the node or the caller lacked room, it no longer counts as a run. A run that is too long is a crash.

**Cost.** None for a call that succeeds. A scrape that falls between a run and its overturning sees one `ok` too many.

**Test.** `TestABadReleaseIsShownForWhatItIs`.
