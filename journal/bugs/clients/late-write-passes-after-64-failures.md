# A delayed write can still land last, after many failures or in a causal group

**Narrowed, and still open. Found by** an independent tester (a model), trying to break the fix of [refused-strict-repeat-fences-nothing](refused-strict-repeat-fences-nothing.md).

**How it shows.** A server repeats a stopped server's write, which waits at a paused entry. The repeat fails, and the next write is saved. The entry resumes, and the first write replaces the second.

**Cause.** A client called off only a group's first 64 failed repeats, however long ago those were settled. In a causal group it calls none off unless its program has added a session.

**What was mended.** Only the call-offs that still wait now count. `TestARepeatIsSettledAfterManyOthersHaveBeen` holds that. In an overload, a program that makes its own IDs may therefore have 64 call-offs before each write.

**What is open.** The 65th failure in a row, and causal groups with no added session. A causal owner could store a wide fence without waiting for the sites, which would do where there are no local writes. That has not been built.

**Test.** `TestACausalRepeatIsSettledWithNoSessionAdded` is expected to fail.
