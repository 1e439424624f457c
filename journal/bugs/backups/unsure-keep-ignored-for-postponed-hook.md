# An import ran a withdrawn hook that had been postponed at the backup

**Found by** an independent tester (a model), working on the operator's tools. It was a gap in [the import's question](../deploys/import-reruns-withdrawn-hook.md).

**How it showed.** A backup was taken while a bad hook waited for a site. The hook then wiped the keys, and was dropped. An import asked nothing, and the hook wiped them again, with `--unsure keep` too.

**Cause.** An archive that owed its hook was taken to need no answer.

**Fix.** It is asked about like any other. `--unsure keep` ends its postponement.

**Test.** The story "a group is imported that was saved while a bad hook was postponed".

**Cost.** Such an import gets `conflict` until it has an answer.
