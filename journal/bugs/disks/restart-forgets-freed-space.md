# After a restart, the space of deleted groups never came back

**Found by** an independent tester (a model), working on sizes.

**How it showed.** An edge was killed just after it had dropped nine tenths of its groups. It kept 212 MB, and its neighbour 40.

**Cause.** The count of what was deleted, which alone starts a compaction, was only in memory.

**Fix.** A store that opens counts the deletions that it replays from its log, and adds Pebble's own estimate of what its tombstones hide. So nothing new is stored, and a folder that an earlier release left swollen shrinks too.

**Cost.** A node may begin a paced compaction just after it starts.

**Test.** `TestAFewDeletionsLeaveTheDiskThoughTheStoreRestarts`.
