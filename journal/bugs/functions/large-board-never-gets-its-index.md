# A large board never got its index

**Problem.** On a 2 GB node, which has room for it, [an index](../../decisions/functions/ranked-reads.md#the-index) of over 16 MiB was never built in two cases. The answers were right.

| a call's run, ms, from the third call on | before | after |
| --- | --- | --- |
| 200,000 counters, one query a call | about 0.1 | about 0.1 |
| The same, with three queries a call | 140 to 250 | under 0.5 |
| 150,000 counters that expire, one query a call | 40 to 200 | under 0.4 |

**Causes.** A run that asks a third time builds for itself, in 16 MiB. That failed, and each failure put off the build for all by 64 scans more. And a counter that expires is in a tree twice, but the room that a builder was granted counted it once.

**Fix.** A scan reckons the tree's size as the tree does, and a run begins no build of its own that its scans say can't fit.

**On the way.** Scans cost no fuel, so an endless loop of queries over 60 keys took 4 to 7 s to run out, where the third release took 0.8. A run now builds a tree for itself after 64 scans, however few the keys, and the loop took 0.7 to 1.8 s.
Over a prefix that has no room, such a loop still ran for 10 s, until queries paid [a toll](../../decisions/functions/ranked-reads.md#endless-loops).

**Tests.** `TestABoardTooLargeForARunsOwnRoomGetsItsIndex`, `TestARunThatKeepsAskingStopsScanningEvenAFewKeys`.
