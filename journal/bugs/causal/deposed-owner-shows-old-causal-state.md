# A deposed owner showed old causal state long after healing

**Found by** an independent tester (a model).

**How it showed.** An owner was cut off, and the voter that took its group restarted before the cut ended. 35 s after healing, the first read at the old owner gave the state from before the cut.

**Cause.** An owner answered causal reads until it was told that it had been deposed. The list of those to tell is only in the new owner's memory.

**Fix.** While a quorum is in reach, a causal read at the owner needs a confirmation that is under 4 s old. A cut-off owner goes on reading, as any site does.

**Test.** The story "a causal group is read at an owner that was deposed long ago".

**Cost.** A round among the voters for the first read in 4 s that reaches the owner, unless a site's renewal has had one.
