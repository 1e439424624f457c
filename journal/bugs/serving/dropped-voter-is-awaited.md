# A group stopped with all its voters up, awaiting one that a move had dropped

**Found by** the simulator's test of disasters, which had then been changed to excuse it.

**How it showed.** The power was cut at the end of a move, and a node that the move had dropped didn't return. The new voters all waited for its word.

**Cause.** That node may have turned the move back, and counted a vote that an old disk has forgotten.

**Fix.** A review had taken this for [the same conflict](../membership/machine-crash-beside-outage-stops-births.md) as a crash beside an absent voter. It isn't. There the only other voter may have seen nothing. Here a turn back must commit on most of the new seats, so one of them that is a good disk knows.

So a seat that lacks only that word votes *warily*: its promise counts once all voters have promised, and its answers once all hold the ballot's first write.

**Test.** The stories in `wary_test.go`. `TestRegionalsRestartWhileOthersAreGone` no longer excuses it.

**Dropped as unsafe.** Asking the other voters what they hold, or a unanimous election alone. The dropped node may be alive, with the old disk's promise in hand and a higher ballot on its way to a voter. Only once that voter holds a later state does it refuse.

**What stays.** If one of the new voters is out as well, that is a crash beside an absent voter.
