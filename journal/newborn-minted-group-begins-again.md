# A newborn minted group began again, empty

**Found by** the project's own analysis, and then shown on real processes by an independent tester (a model).

**How it showed.** Two cut-off edges bore a group under a minted name, and both lost their disks. A read then got an empty group.

**Cause.** The surviving first seats' word was taken to show that the name was unused, though they were no majority.

**Fix.** They must be a majority, or a majority must have answered before the root dropped the birthplace. One that lost its majority first is kept as lost. Birthplaces are now dropped when a node begins to drain, a drain waits for that if it must, and `status` waits for it after a lost disk. So orderly removals, and losses one at a time, leave unused names usable.

**Test.** The stories "a newborn minted group loses all its disks before the directory hears of it" and "a name is minted, and its edges are drained and removed together".

**Considered.** Having every birth go through the directory would end this too, but first calls would take about twice as long, and fail when cut off. Names that are in use would have needed these rules anyway.

**Cost.** Written and lost can't be told from unused. So all unlisted names of such a set of seats are refused for good.
