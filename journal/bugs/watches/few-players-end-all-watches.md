# A few players ended everybody's watches

**Found by** an independent tester (a model), working on access.

**How it showed.** Four players watched their own groups with arguments of 1 MB. Ten other players' watches at that owner ended with `overloaded`.

**Cause.** `intake.Pool` ignored the size of the claim that it judged, so a player that held nothing could take the last of it. One refused read ended a watch.

**Fix.** Players' claims count, and meet [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md). That covers the pool of waiting calls too. A watch whose read can't be held rests for a second and then reads plainly, which needs no such room. It ends only if that is refused too, so it never shows old state in silence.

**Test.** `TestAFewPlayersCannotFillAPool`, `TestAWatchThatCannotBeHeldReadsPlainly`.

**Cost.** Players' large calls may take half of a pool. A watch that is crowded out shows changes up to a second late.
