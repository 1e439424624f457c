# Four regionals could begin a cluster with two times

**Fixed.** Found by the simulator, at seeds 2226 and 2244.

**How it showed.** Four regionals with different clocks founded a cluster. One took a time 25 to 56 s ahead of the rest. It then stood still for that long, and a node that stands still refuses calls that need the time.

**Cause.** Each regional chose for itself, from the clocks that it had heard. While they join, one may know three and another four, and the medians differ. We read that from the code, and traced neither seed.

**Fix.** A regional that has never had the time leaves the choice to the one with the lowest ID that it hears (`leavesChoice`). After 3 s it chooses all the same, since that one may be out of the others' reach.

**Wrong guess.** The first try had a regional that knew four poll once more before it chose. That mended one seed of the two.

**Test.** The story "four regionals found a cluster together, with clocks that are under a minute apart", which fails without the fix.

**Cost.** The other regionals of a new cluster get its time a poll later. This is no consensus: a regional that doesn't hear the chooser still chooses, and steering then brings the two together.
