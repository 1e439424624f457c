# A bounded read showed a key as ended that was always renewed in time

**Found by** an independent tester (a model), working on the core.

**How it showed.** A key was renewed 150 ms before each end. A copy at another edge showed it as gone in 4% of reads, a state that the group never had.

**Cause.** A copy judged keys that were up to a bound old by the present time.

**Fix.** A read that meets an ended key at a copy goes to the owner. An owner that has a key to sweep confirms its bounded reads afresh, since it may have been deposed.

**Test.** The simulator's story "a bounded counter is renewed in time, unknown to a copy".

**What we got wrong.** Running the read at its proof's time would be as right, but `Now` could then be an hour old.

**Cost.** Such reads take a trip to the owner, or are refused at a cut-off node. So are slow reads at a copy that has any work due.
