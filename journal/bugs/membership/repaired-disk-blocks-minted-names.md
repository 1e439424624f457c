# After a finished repair, one outage blocked unused minted names

**Found by** an independent tester (a model), checking records of clients' requests.

**How it showed.** A name is minted. One of its three first seats is wiped and rejoins, and the cluster is healthy. Later another of them is killed. The name's first call got `no_quorum` until that was back, while chosen names were born at once.

**Cause.** The name had lapsed, and a lapsed name was born only if every surviving first seat said just then that it hides no group. They had all said so already, when the root dropped their set.

**Fix.** If one is silent, the root is asked. It records each set before a name is minted for it, and drops it only when every survivor has entered its groups and can bear no more. So if it has no record of those seats, as live or as lost, a miss in the directory shows that the name is unused. Lists already rested on the same fact.

**Test.** The story "a name lapses, and one of its other nodes goes out after the repair". "A name lapses while the only holder of its group is out" holds the other side.

**A set-up that was changed.** That second story forked its group at first. Its set-up, `spareOn`, signed a name for seats of its own choice that the root had never recorded, which no node does. It now records them. No story's faults or checks have changed.

**Checked by** an independent reviewer (a model). A name goes unrecorded only if one of its disks was retired before the minting, and then no seat bears it unlisted. The second release recorded its sets under the same keys, and after an upgrade's restart no seat bears an older name unlisted. Names of another cluster are chosen ones.
1,100 takes of four random stories forked nothing: holders out during the drop, a birth in flight across it, a minter with an old catalog, and calls on both sides of a cut after it. Two of them fail at once if the root's answer is always taken for "no record".
It does trust the second release's drops, whose roll call could overlook a seat in the turn that woke it. Such a group would also have had to stay unlisted until after the upgrade.

**Cost.** A question to the root for each first call to a lapsed name beside an outage. A name whose set is yet to be dropped still waits for all its nodes.
