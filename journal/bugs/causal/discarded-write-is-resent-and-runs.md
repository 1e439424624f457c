# A discarded write ran when its client sent it again

**Found by** an independent tester (a model).

**How it showed.** An operator discarded a kept write while its player's app was suspended. The app woke and sent it again. It ran, over the player's later write.

**Cause.** A discard left nothing under the write's ID.

**Fix.** A discard [records a refusal](resend-of-set-aside-write-lands-last.md), whatever the write was kept for. That is forgotten as any record is, and the ID is then too old to run.

**Test.** The story "a client sends a write again that an operator has discarded".

**Cost.** One record. It needs cluster version 7.
