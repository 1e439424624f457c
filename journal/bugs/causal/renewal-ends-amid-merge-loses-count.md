# A counter that ended amid a merge lost its saved count

**Found by** an independent tester (a model), checking a record of clients' calls. [Hiding later keys from a second run](rerun-sees-key-from-its-future.md) caused it.

**How it showed.** A cut-off site renewed a counter of 500 twice. At the owner it ended, and an add of 20 began the next. The first renewal was merged, and its own end passed. The second then ran again, found nothing, and left 20.

**Cause.** The joined counter kept the birth of the later one. When it ended, it seemed to be from the second renewal's future. So did a counter that another site's later renewal had brought back, and one that the site had only added to.

**Fix.** A late write dates its keys' births back to its own time. A put that brings a counter back gives it the birth that it had.

**Test.** `TestASecondRunSeesACounterThatHasEndedAmidTheMerge` has the three cases. `TestACounterWhoseRenewalsAreSentAgainHasEveryAdd` now lets time pass between merges.

**Cost.** One or two more reads for each key of a site's write, at its merge.
