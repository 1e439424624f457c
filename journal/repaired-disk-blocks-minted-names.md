# After a finished repair, one outage blocked unused minted names

**Found by** an independent tester (a model), checking records of clients' requests.

**How it showed.** A name is minted. One of its three first seats is wiped and rejoins, and the cluster is healthy. Later another of them is killed. The name's first call got `no_quorum` until that was back, while chosen names were born at once.

**Cause.** The name had lapsed, and a lapsed name was born only if every surviving first seat said just then that it hides no group. They had all said so already, when the root dropped their set.

**Fix.** If one is silent, the root is asked. It records each set before a name is minted for it, and drops it only when every survivor has entered its groups and can bear no more. So if it has no record of those seats, as live or as lost, a miss in the directory shows that the name is unused. Lists already rested on the same fact.

**Test.** The story "a name lapses, and one of its other nodes goes out after the repair". "A name lapses while the only holder of its group is out" holds the other side.

**A set-up that was changed.** That second story forked its group at first. Its set-up, `spareOn`, signed a name for seats of its own choice that the root had never recorded, which no node does. It now records them. No story's faults or checks have changed.

**Cost.** A question to the root for each first call to a lapsed name beside an outage. A name whose set is yet to be dropped still waits for all its nodes.
