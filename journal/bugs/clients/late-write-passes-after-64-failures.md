# A delayed write can still land last, after many failures or in a causal group

**Open. Found by** an independent tester (a model), trying to break the fix of [refused-strict-repeat-fences-nothing](refused-strict-repeat-fences-nothing.md).

**How it shows.** A server repeats a stopped server's write, which waits at a paused entry. The repeat fails, and the next write is saved. The entry resumes, and the first write replaces the second.

**Cause.** A client calls off only a group's first 64 failed repeats, however long ago those were settled. In a causal group it calls none off unless its program has added a session.

**Tried.** Counting only the call-offs that still wait. A player who had once passed its rate then [saved nothing more](call-offs-eat-players-rate.md), so that was undone.

**Not tried.** A causal owner could store a wide fence without waiting for the sites, which would do where there are no local writes. The next write could name the IDs to fence, and so need no call-off.

**Test.** `TestACausalRepeatIsSettledWithNoSessionAdded` is expected to fail, and so is `TestARepeatIsSettledAfterManyOthersHaveBeen`.
