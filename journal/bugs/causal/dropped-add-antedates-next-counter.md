# A dropped add made a second run add to a counter from its future

**Found by** an independent tester (a model), trying to break [the fix for counters that end amid a merge](renewal-ends-amid-merge-loses-count.md), which caused it.

**How it showed.** One cut-off site began a short counter, which ended. Another then added 500 for an hour. The owner began a third, which ended too. The add of 500 ran again, joined the owner's counter, and was lost.

**Cause.** The first site's add dated the owner's counter back, though it didn't count in it.

**Fix.** A write whose own end has passed dates no live key back.

**Test.** `TestAnAddThatHasEndedLeavesTheNextCountersBirthAlone`.

**Cost.** None.
