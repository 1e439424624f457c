# After a reconnection, sending 300 local writes again never ended

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Every call to the group failed with `overloaded`, for as long as was tried.

**Cause.** A player's burst is 200 calls. The pass over the kept writes was refused there, and the next began at the first write again.

**Fix.** A pass goes on from the first write that its connection lacks, with the token of the one before.

**Test.** `TestAPassOverKeptWritesGoesOnWhereItStopped`, and "a pass goes on where it stopped" in TypeScript.

**Cost.** None.
