# After a restore, a causal group that had only been read was migrated

**Found by** an independent tester (a model), trying to break [the fix for watched empty groups](../watches/watched-empty-causal-group-migrates.md).

**How it showed.** A room was read, backed up and restored. The next deploy's migration ran on its empty state and failed, so its first write got 422.

**Cause.** A site gives its version to a group that nobody has written, and takes it back when it closes. The archive kept that version. And whether a group was still new was guessed from its size and its request records, of which the import leaves one.

**Fix.** The header says that the version is only the sites', until a call writes. An archive of such a group names no writer.

**Wrong guess.** I first dropped the version at the import. The next site put it back, and the import's own record then made the group look written.

**Test.** The story "a causal group that nobody has written is exported and imported before a deploy", and its mutant.

**Cost.** One bit in the header.

**On the way.** The longer header changed the simulator's timing, and the expected failure of `TestANodeFullOfCopies…` passed. It read only the last of 20 groups that had found no room, and a few of those are served all the same. It now reads all 20.
