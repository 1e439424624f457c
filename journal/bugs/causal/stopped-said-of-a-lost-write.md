# An answer says `stopped` though the write with the stops was lost

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A write with stops ran at an owner that had just been cut off. Its entry took it on to the next owner, where it was out of turn, and still said `stopped`. The client forgot its stops, and the attempt that they named replaced a later write.

**Cause.** An entry added up the paths of all of a call's answers. The other flags tell what happened on the way, but this one reports a fact that only a commit makes true.

**Fix.** `stopped` comes from the final answer alone.

**Test.** The story "a write's stops are lost with its owner's quorum", with its mutant.
