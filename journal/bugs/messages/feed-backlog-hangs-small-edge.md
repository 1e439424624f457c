# A feed's backlog kept one turn from ever ending

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** An edge of 256 MiB wrote 50,000 fed groups during a cut of four seconds. Afterwards it answered no call, and its stack and memory kept growing.

**Cause.** A batch is full at 1,024 groups, even if none has a change that is known to have committed. Such a batch was empty, counted as stored, put its groups back, and began the next from within itself. The voters' answers were never read.

**Fix.** A batch that follows at once is a chore, so the turn ends. An empty one is followed at once only if the queue has shrunk.

**Test.** `TestATurnEndsThoughOverAThousandFedGroupsOfAShardAwaitTheirCommits`.

**Cost.** Behind 1,024 such groups, a queue's others wait for the next 400 ms.
