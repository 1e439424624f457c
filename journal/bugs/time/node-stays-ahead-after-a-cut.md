# After a long cut, a node's time stayed seconds ahead of the others'

**Found by** the simulator, in seed 12884906908. It was not shown on real processes.

**How it showed.** The clocks were put back by 8 s, and the cluster's time began to follow them. One regional was then cut off for 40 s. Twenty seconds after the cut, its time was still 6 s beyond the others'. A key or a timer that moved to it could have ended that much early.

**Cause.** A node that hears no answers doesn't steer. Once it was back it ran an eighth slow, but so did the others, and the gap stayed until they had reached the clocks.

**Fix.** A node that is over a second ahead of most regionals polls four times as often, and so runs at half speed. Each step is as small as before.

At first that held for a gap of any size. The story of frozen regionals failed, because the nodes that had the right time gave it up four times as fast. So it holds only within 12 s of the regionals' clocks.

**Test.** The story "a node is cut off while the time follows the clocks back", and its mutant.

**Cost.** If most regionals are frozen with their clocks for under 12 s, the other nodes come down to their time sooner. A time that is behind ends nothing.
