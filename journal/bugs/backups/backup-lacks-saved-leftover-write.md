# A backup could lack a write that a far site of the fifth release answered as saved

**Fixed. Found by** a review (by a model) of what [the decision on leftover writes](../../decisions/bounded-and-causal/leftover-writes.md) admits. A second reader (a model) showed it in the simulator, from disks that the fifth release wrote.

**How it showed.** A far site of 4ac7e012 has answered a bump as saved, which only it and its buddy hold. The cluster starts on this release, and both are cut off before they have handed it in. An export of the group succeeded without the write, and so did a backup.

**Cause.** An export waited for no site. That is right for sheets, whose writes aren't saved.

**Fix.** If a group has an open stream whose buddies haven't all brought their writes, an export asks for those, and waits up to 1.5 s for a holder that is up. Then its archive names the node, as the fifth release's did. So a backup is partial and says why, and a plain export is refused.

**Cost.** Backups are partial until such a node is back or removed.

**The other weakness of leftover writes** breaks no promise. Two sides of a cut may both have spent one count, but the fifth release answered both, as [its known issues said](../causal/takes-across-a-cut.md). This one takes no such write, and can only keep them or lose one.

**Test.** The story "a group is exported before and after the holders of a saved leftover write are back", with its mutant.
