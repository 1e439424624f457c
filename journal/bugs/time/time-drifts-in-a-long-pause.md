# After a long pause, a node ran calls by a time that had drifted

**Found by** the simulator, in seed 4360025103. It was not shown on real processes.

**How it showed.** Every node was paused for over two hours. One, whose monotonic clock ran 1% fast, then gave a strict group a `Now` that was 83 s ahead, and took it back 2.5 s later.

**Cause.** A node carries each reading of a regional's clock on by its own monotonic one. Readings from before the pause outvoted its wall clock, which was right, until they happened to be renewed.

**Fix.** A node that wakes from a pause of over a minute reads those clocks again at once. While old readings overrule its wall clock, its calls wait and nothing falls due, for 2 s at most. I rejected forgetting the readings: a wall clock that had been set ahead during the pause would then end keys.

**Test.** The story "every node is paused for hours…", and the mutant "a node goes by readings from before its pause".

**Cost.** After such a pause, calls at a node whose time is in dispute wait for a round trip. A node that hears no regional for those 2 s goes by its old readings, as one that is cut off does.
