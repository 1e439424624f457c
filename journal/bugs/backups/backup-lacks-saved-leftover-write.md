# A backup may lack a write that a far site of the fifth release answered as saved

**Found by** a review (by a model) of what [the decision on leftover writes](../../decisions/bounded-and-causal/leftover-writes.md) admits. A second reader (a model) showed it in the simulator, from disks that the fifth release wrote.

**How it shows.** A far site of 4ac7e012 has answered a bump as saved, which only it and its buddy hold. The cluster starts on this release, and both are cut off before they have handed it in. An export of the group succeeds without the write. A backup is made of such exports, and must have every write that was saved before it began.

The write itself is merged when either node is back. It is lost only if that backup is restored.

**Cause.** An export waits for no site. That is right for sheets, whose writes aren't saved.

**To try.** Have a backup call itself partial for a group that still has an open stream with buddies. Nothing has been built.

**The other weakness of leftover writes** breaks no promise. Two sides of a cut may both have spent one count, but the fifth release answered both, as [its known issues said](../causal/takes-across-a-cut.md). This one takes no such write, and can only keep them or lose one.

**Test.** `TestAnExportHasASavedLeftoverWrite` is expected to fail.
