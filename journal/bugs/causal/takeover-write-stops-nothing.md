# A write that takes its group over stops no earlier attempt

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** An ordered write waited at a paused owner. The next write named it among its stops, took the group over, and was answered `stopped`. The owner woke, and the earlier write replaced the later, in 20 of 20 groups.

**Cause.** A fence stored its header's Seq plus one. In a bid the header has the write's own Seq already, so the fence seemed to lie ahead of the group, as an imported one does, and was ignored.

**Fix.** Only `Draft.Seq` says which Seq a write gets. Fences, eras and lineages use it, and the owner asserts after each write that it was right.

**Test.** The story "a write that takes its group over stops an earlier attempt", with its mutant.
