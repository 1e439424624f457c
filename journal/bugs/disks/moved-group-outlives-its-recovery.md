# A group that moved behind a cut may answer for a moment beside its recovered self

**Found by** an independent tester (a model), by reading the fix of [two owners](recovered-group-has-two-owners.md). A developer (a model) showed it in the simulator. It has not been tried on real processes.

**How it shows.** Four edges are cut off together. Within their tenure a group moves from two of them to the other two, and the directory can't hear of that. The operator gives up only the first two, and recovers the group. When the cut heals, the others regain their tenure, and answer strict reads from the old state until they hear of the recovery. That was so in 9 takes of 40. A write that they saved then would be lost.

**Cause.** Tenure is a node's, and says only that its own disk isn't retired. A recovery knows only of the configs that the directory and the nodes in reach have.

**What was considered.** To refuse every group whose config the directory has yet to hear would add the directory's round trip to each move. The refusal should hold only for a config from before the lapse, which nothing stored tells apart yet. No fix has been built.

To avoid it, give up every edge that is behind the same cut before you recover.

**Test.** `TestAGroupThatMovedBehindACutServesNothingOnceItIsRecovered` is expected to fail.
