# A late put over many expired counters stalled its owner

**Found by** an independent tester (a model), checking the fixes for late writes. [Carrying shares whole](carried-add-counts-twice.md) caused it.

**How it showed.** A cut-off site put a number. Meanwhile 12,000 short counters followed each other under that key at the owner. When the cut healed, the owner's node answered nothing for 19 s.

**Cause.** The put joins all those counters, each as an alias. The merge decoded and encoded the growing tally once for each, in one turn.

**Fix.** It does that once for all. Aliases now come last in a tally, in order, and are found by binary search. Otherwise the next put or delete from a site would search them all for each one.

**Rejected.** Folding the shares that no site has seen. The owner knows only the least that a site has seen, and an add that was sent twice is recognized by its share.

**Test.** `TestALatePutCostsInProportionToTheCountersThatItJoins`, in which four times the counters had allocated 15 times the bytes. `TestAPutTakesWhatItHasSeenOfManyJoinedCounters` checks the search.

**Cost.** Until every site has seen them, and their adds are 30 s old, the aliases stay in the counter. Each add to it then rewrites them all.
