# Unfinished heads took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 600 connections with no token each sent 55 KB of short header lines. A 256 MiB node peaked at 628 MiB.

**Cause.** net/http parses a head into a map, about 1 MiB for such a one, and nothing counted that.

**Fix.** The listener's connection counts what net/http reads of a head, 128 bytes more for each line, against one small budget for all who have shown no token. A head that finds no room gets 429. Once the token is accepted the cost moves to its caller. What net/http has read ahead counts towards the next head.

A limit of 100 lines was considered, and dropped: proxies add lines, and the budget makes it needless.

**Test.** `TestUnfinishedHeadsShareOneSmallBudget`.

**Cost.** While strangers fill that budget, a head of over about 10 KiB is refused, whoever sends it.
