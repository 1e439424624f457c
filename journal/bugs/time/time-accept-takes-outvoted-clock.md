# `time accept` could take the time of one slow clock

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Two regionals' clocks were a minute ahead of the cluster's time, and the third's was an hour behind. One of the two stalled just as the operator accepted the jump. `Now` fell by an hour, and the next accept ended the keys that had been set meanwhile.

**Cause.** Only the command checked that most clocks agreed. The regionals took the latest time that most had reached, and of two clocks that is the slower.

**Fix.** The regionals demand that agreement too (`clockAfterStop`). Until they have it they stay in doubt, and say so.

**Test.** The story "a jump is accepted while one regional's clock is slow, and another regional stalls", with its mutant.

**Cost.** Calls that need the time are refused for the length of such a stall.
