# Two players' unread Pongs froze others' watches

**Found by** an independent tester (a model), working on access.

**How it showed.** They pinged on 32 sockets each, and read nothing. Another player's watch missed a write for 12 s, with no error.

**Cause.** What must be sent could overdraw the whole budget for answers, and a watch's result waited for room however small it was.

**Fix.** Budgets have [ceilings](../../decisions/overload/budgets-cost-their-largest-holders.md), and overdrafts leave the last sixteenth. A socket with nothing unread can always take a result of 1 KiB.

**Test.** `TestAWatchShowsATinyResultHoweverFullTheNodeIs`.

**Cost.** A socket that doesn't read is dropped a little sooner.
