# A backup that exited 0 lacked saved causal writes

**Found by** a review (by a model) of what the docs admitted, and shown by an independent tester (a model).

**How it showed.** A site and its buddies were cut off with five saved writes. A later backup exited 0 without them.

**Cause.** An export gave the sites 100 ms, and went on whether or not they had answered.

**Fix.** An export asks each stream's holders how far they have it, and waits until that much has committed. A saved write is at its site and at a buddy. So it is enough to hear from the run of the site that made the writes, or from all its buddies.
If the rest are found down, or 10 s pass, the group is exported all the same, and its archive names a node. `backup` and `export` then exit 1, and `dump` warns.

**Test.** The simulator's stories "a causal group is exported while a site is out, and its buddy has a saved write" and "a causal group is exported while both disks of a saved write are out". `TestABackupNamesAGroupThatMayLackWrites` in `operate`.

**What we got wrong.** The first design waited for every site, which would have made most backups of a large city partial.

**Cost.** A message to and from each holder, and up to 1 s for a group whose site is out. A backup is partial while a site and one of its buddies are both out. There is a new message between nodes.
