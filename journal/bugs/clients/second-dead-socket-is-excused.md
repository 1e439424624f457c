# TypeScript's watches froze on a second dead socket

**Found by** an independent tester's (a model's) check of the clients, run again after the fixes.

**How it showed.** In one of twenty runs of the clients' check, two watches showed nothing for the last 20 s.

**Cause.** The [fix for long results](typescript-long-call-never-completes.md) gave each call and watch 5 s more after its socket was dropped, and a socket got their sum. If the next socket died too, their attempts stayed open on it and excused its silence for minutes, and any watch on it waited. The run's record was not kept, so this is the likely cause: a test shows such a freeze.

**Fix.** Only a connection that has been heard since the drop gets more time, and it gets the longest, not the sum.

**Test.** "a slow link is no long excuse for a second socket that dies".

**Cost.** None.
