# A loss can be accepted only on folders from one instant

**Found by** an independent tester (a model), who copied each folder at its own moment, as snapshots are taken.

**How it shows.** Six folders are copied 0.5 to 2 s apart under a light load. All are put back, and stamped with `accept-loss`. Five nodes set their stores aside: all but the one that was copied last. The root has no majority, so the cluster never starts.
Copies that were taken back to back lost one store, and the cluster started. It also never starts if only the regionals or only the edges are put back, and all folders are stamped.
Release 4ac7e012 sets the same five stores aside.

**What is left.** No store is deleted. Each is renamed to `store.aside-TIME`, of which a folder keeps the last three. If they are renamed back and stamped anew, they are set aside again, and no command reads them. If the folders that were replaced are put back and stamped anew, every group answers. Without those, it takes a backup. So it is listed as a loss.

**Cause.** The stamp keeps out nodes of the history that was given up. But each stamped store still holds the counts that it had seen of its peers' disks. A later copy has seen more of an earlier one than that holds, so `Guard.accused` gives the earlier disk up, as it would any old disk.

**Not chosen.** Only dropping those counts at the stamp. The accusation is true: the earlier copy has forgotten votes that the later one relied on. Two older voters could elect an owner that lacks a write which the third holds as committed. The catalog, the directory and a group that moved between the copies could disagree too.

**To try.** Store the history with each count, and believe none from an earlier history. Then have each group's first election in a new history wait for all its voters, and go on from the latest replica, as `recover` does. The root must go first, and groups that moved or were born between the copies need their directory entries rebuilt from the replicas.
A smaller step is for a stamped node that is accused by a count from before the stamp to stop with a clear error, and leave its store in place. Neither has been built.

A second look, by reading, found two more needs. Ballots must leap with the history, or a later copy would win a later election and undo new writes. And a group that moved between the copies may have a quorum of both its configs, or no replica at all, so no group could be served until every disk had been searched.
The safer way is to start no cluster from such folders: a command would read the stopped stores, take each group's latest replica, doubt its messages, and write a backup. It needs a second way to read the catalog, the modules and the archives.

**Tests.** `TestALossIsAcceptedOnCopiesTakenSecondsApart` is expected to fail. `TestALossIsAcceptedOnCopiesOfOneInstant` is its control.
