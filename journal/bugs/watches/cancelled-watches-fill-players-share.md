# Cancelled watches filled their player's share

**Found by** an independent tester (a model), working on watches and limits.

**How it showed.** A player who paged through quiet groups, with ten watches open, had a third of them refused.

**Cause.** A watch gave its 64 KiB back only when its held read returned, up to 10 s later.

**Fix.** It does so when it is cancelled or replaced, or its socket closes. The read keeps its own 2 KiB.

**Test.** `TestEndedWatchesLeaveTheirPlayersShareAtOnce`.

**Cost.** None known.
