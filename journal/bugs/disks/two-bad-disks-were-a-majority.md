# The simulator took two disks from a group of three

**Found by** a sweep of 20,000 seeds with two bad disks. Seed 4330012165 ended with a group that had no quorum.

**Cause.** The fault was wrong, not the system. Those seeds seat every group on five nodes, and then take any two disks. In this one a repair ran during a partition, found too few nodes for five voters, and gave the group three. Two of those were then taken, which is no minority.

**Fix.** The second disk is spared if the two would be most of some group's newest config. The sweep counts that: once in 1,500 seeds. Other seeds play as they did.

**Wrong turn.** The first version read every disk's seat as sound, and seed 4330012411 had damaged one.
