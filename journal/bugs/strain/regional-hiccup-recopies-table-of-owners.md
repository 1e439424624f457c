# A regional's hiccup had its edges copy the whole table of owners

**Found by** an independent reviewer (a model), in the simulator, and then shown on real nodes by a tester (a model) who worked on broken links.

**How it showed.** Six pauses of 0.7 s made twelve edges copy the table 15 times, though no group had moved.

**Cause.** An edge left its regional at any verdict, and its place in one regional's log was no good at another.

**Fix.** It leaves after 3 s, and keeps its table. The next regional goes on from 10 s back in its own log. No message has changed.

**Cost.** News of moves is up to 3 s late in a regional's outage. An edge that was cut off for longer, and whose regional has gone meanwhile, misses some. A wrong entry costs a hop.

**Test.** `TestNoOutageOfARegionalHasTheTableOfOwnersCopied`.
