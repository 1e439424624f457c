# After an import, a site's pending delete took adds that it never saw

**Found by** an independent tester (a model), working on causal groups.

**How it showed.** A cut-off site took a count of 5. Then 7 were added, and the group's own export was imported. The site's delete took those too.

**Cause.** An import drops a counter's tally, as if every later delete had seen it all, but earlier deletes could still arrive.

**Fix.** [None can any more](cut-off-site-writes-over-restore.md): the import is refused while the site is out. The case that first showed this now ends at that refusal.

**Test.** The simulator's stories "a causal group is imported while a cut-off site holds a saved write" and "…holds a delete that missed an add". Without the refusal the second ends at 0, not 2, and a mutant holds it to that.

**Cost.** See that entry.
