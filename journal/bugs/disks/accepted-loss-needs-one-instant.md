# Nothing could read folders that were not from one instant

**Fixed. Found by** an independent tester (a model), who copied each folder at its own moment, as snapshots are taken.

**How it shows.** Six folders are copied 0.5 to 2 s apart under a light load. All are put back, and stamped with `accept-loss`. Five nodes set their stores aside: all but the one that was copied last. The root has no majority, so the cluster never starts.
Copies that were taken back to back lost one store, and the cluster started. It also never starts if only the regionals or only the edges are put back, and all folders are stamped.
Release 4ac7e012 sets the same five stores aside.

**What was left.** No store is deleted. Each is renamed to `store.aside-TIME`, of which a folder keeps the last three. If they are renamed back and stamped anew, they are set aside again, and no command read them.

**Cause.** The stamp keeps out nodes of the history that was given up. But each stamped store still holds the counts that it had seen of its peers' disks. A later copy has seen more of an earlier one than that holds, so `Guard.accused` gives the earlier disk up, as it would any old disk.

**Not chosen.** Only dropping those counts at the stamp. The accusation is true: the earlier copy has forgotten votes that the later one relied on. Two older voters could elect an owner that lacks a write which the third holds as committed. The catalog, the directory and a group that moved between the copies could disagree too.

Starting a cluster from such folders. Each group's first election would have to wait for all its voters, and ballots leap with the history. A group that moved between the copies may have a quorum of both its configs, or no replica at all, so none could be served until every disk had been searched.

**Fix.** `tagalong rescue` starts no cluster. It reads copies of the stores one at a time, and writes an ordinary backup. `accept-loss` still needs one instant.

| rule | without it |
| --- | --- |
| A group is taken from the latest replica that matches its checksum. Across an accepted loss, that is the one with the highest version | It lacks writes that a store has |
| It is whole only if most voters of that replica's config have a sound one. Any write from before the earliest store has reached one of those, and so has any later config. The same goes for the directory | A stale replica passes for the group, which had moved between the copies |
| A group that the directory has as deleted stays so | A node that was away brings an erased player back |
| Two groups whose counts disagree are named, and their messages kept as "may have run". A count that either may have forgotten is not compared | An item in trade is doubled or lost, unseen |
| The catalog is the latest that any store has | A group's writer is unknown |

**What it can't tell.** A message that was lost between two copies, if its receiver has also forgotten a later one from another sender. That takes a receiver with over 64 peers, and a message that had waited for a minute or more.

**On real nodes.** Six folders were copied a second apart under adds and trades, and `accept-loss` left five stores aside. From those, a new cluster had every add to 40 groups from before the first copy. Of 250 groups, 48 were named though saved. In so young a cluster shards of the directory were born between the copies, so every function was named too.

**Cost.** The command holds every group's header and directory entry in memory, and reads each store twice.

**Tests.** `TestCopiesTakenSecondsApartAreRescued` and the three after it in the simulator, and `TestStoresOfDifferentMomentsAreRescued` on real nodes.
