# After two regionals were frozen, keys ended when their groups moved

**Found by** an independent tester (a model), working on clocks, with real processes.

**How it showed.** Two of three regionals missed 25 s on both their clocks. A key of 20 s that one of them set five seconds later was gone once an edge owned it.

**Cause.** The two were the majority, so they kept their time, and the others never stepped back. Both sides served.

**Fix.** A node leaps to a time that a regional and most of its edges have, unless it has had that time and left it. Until the sides agree, they are in doubt ([the rule for dates](../../decisions/time/a-time-that-others-bear-out.md)).

**Tests.** The stories "a key is set at one of two regionals that were frozen, and moves on" and "a key is set at a regional after all of them were frozen…", with their mutants.

**Cost.** If every regional was frozen, calls that need the time wait until their dates are set, or for up to eight times the freeze.
