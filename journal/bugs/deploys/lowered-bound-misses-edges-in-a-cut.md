# Edges that were cut off from the regionals kept a bound that had been lowered

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The edges kept their groups' majorities in a cut. A deploy from 4 s to 200 ms succeeded, and reads at an edge then missed writes of 300 and 700 ms before.

**Cause, fix and cost.** Those of [the same bug, as another tester found it](lowered-bound-misses-cut-off-owner.md). This case is why a lapsed bound is none, and not the default.

**Test.** The simulator's story "a bound is lowered while a copy, its owner and their quorum are cut off".
