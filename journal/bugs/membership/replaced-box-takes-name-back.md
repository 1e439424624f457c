# A replaced box that booted took its name back

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** A box was replaced while it was off. After a power cut it booted before its successor, set its retired store aside and joined empty. That retired the successor's sound disk, and with one other disk lost, 20 of 20 groups were gone.

**Cause.** Only the process remembered that it had held the name, so after a restart the box passed for a newcomer.

**Fix.** A folder's credentials list the disks whose place it may take: its own, and the one that it first replaced. Each is saved before the join. To any other holder the folder gives way, and writes `DISPLACED`. Deleting that file lets it take the name once.

**The same mistake elsewhere.** A second box that found the first one running left no `DISPLACED`, so its supervisor would have had it take the name at the first one's next restart. It now leaves one.

**Wrong guess.** At first a new folder listed its disk at its first claim. That comes before it has the catalog, so it then gave way to the very box that it was to replace.

The first fix also stopped a node whose folder an operator had restored from an old copy, which the manual allows. A folder with new files, at the holder's own address, now takes the name.

**Tests.** `TestABoxThatWasReplacedWhileOffGivesWayToASilentSuccessor`, and `TestASecondBoxUnderALiveNameStops`.

**Cost.** A replacement that is started too early needs its `DISPLACED` deleted. So does a volume that is put back to before its node last rejoined empty.
