# An owner that had booted wrote a joint config which it could not send

**Found by** a developer, in the simulator: `TestRegionalsRestartWhileOthersAreGone` failed in 1 of 200 takes.

**How it showed.** A move had dropped a voter, which then died before the directory heard of that. The owner booted, won again warily, and began another move. The group stopped, with all its voters up.

**Cause.** A wary replica takes no part in a joint config, so the owner could send neither that nor any later write. It still owned the group, so no other voter stood.

**Fix.** An owner writes a joint config only if it could vote in it. That also covers a new voter that has yet to vouch for the owner, so it asks for that word as it enlists one.

**Test.** The story "an owner that lacks a dropped voter's word is told to move its group", with its mutant.

**Cost.** Such a group keeps its voters until the directory has its config, or the dropped node is back or removed.
