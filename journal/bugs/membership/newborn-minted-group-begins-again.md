# A newborn minted group began again, empty

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model).

**How it showed.** Two cut-off edges bore a group under a minted name, and both lost their disks. A read then got an empty group.

**Cause.** The surviving first seats' word was taken to show that the name was unused, though they were no majority.

**Fix.** They must be a majority, or a majority must have answered before the root dropped the birthplace. One that lost its majority first is kept as lost. Birthplaces are now dropped when a node begins to drain, a drain waits for that if it must, and `status` waits for it after a lost disk. So orderly removals, and losses one at a time, leave unused names usable.

**Test.** The stories "a newborn minted group loses all its disks before the directory hears of it" and "a name is minted, and its edges are drained and removed together".

**What failed.** At first `status` waited only for one attempt to drop them, and the next came 30 s later. An independent tester's record check lost a second disk in between, and three unused names with it. A birthplace that has lost a disk now counts as under strength until it is dropped.

**Considered.** Having every birth go through the directory would end this too, but first calls would take about twice as long, and fail when cut off. Names that are in use would have needed these rules anyway.

**Cost.** Written and lost can't be told from unused. So all unlisted names of such a set of seats are refused for good. After a lost disk the cluster is under strength for as long as another node of those first seats is out.
