# A cut-off site confirmed a write that a restore had undone

**Found by** an independent tester (a model).

**How it showed.** A causal site with no stream was cut off during a restore. It answered an undone request `Saved: yes` from its old copy.

**Cause.** A restore waits only for sites with streams, so any other's records may be out of date.

**Fix.** A cut-off site answers a repeat only while it has an open stream. That came with [the like fix for deletes](../causal/site-answers-after-its-404.md).

**Test.** The story "a write is repeated at a cut-off site after its group's delete".

**Cost.** Such a repeat gets 503, with `applied: "unknown"`.
