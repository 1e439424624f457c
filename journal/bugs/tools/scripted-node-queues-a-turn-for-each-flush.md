# The scripted node queued a turn for each flush

**Found by** CI's race step: `TestACrowdOfWatchersGivesUpWatchesAndKeepsItsSockets` got a 504 for a token.

**How it showed.** The load looked like the cause, but under the race detector the test had gone from 10-20 s to 61-144 s. Without it nothing had changed.

**Cause.** A real loop's `Flush` and `Wake` return at once while a turn runs. `apitest`'s each waited for a turn of their own, so they could queue faster than turns ended, and a request waited behind them all.
Resting watches used to wake by `inTurn`, at the back of that queue, which kept it short. Since lanes take their own turns they join the next batch.

**Wrong guess.** Merging only the wakes left 55 s. The watches' timer flushes too.

**Fix.** Flushes share a turn, as at a real loop. The test is unchanged, and takes 11 s under the race detector.
