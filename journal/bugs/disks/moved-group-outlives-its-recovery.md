# A group that moved behind a cut answered for a moment beside its recovered self

**Found by** an independent tester (a model), by reading the fix of [two owners](recovered-group-has-two-owners.md). A developer (a model) showed it in the simulator. Another tester showed it on real processes, where the edges came to reach one regional only: 3,538 saved writes were lost in 13 s.

**How it showed.** Four edges are cut off together. Within their tenure a group moves from two of them to the other two, and the directory can't hear of that. The operator gives up only the first two, and recovers the group. When the cut healed, the others regained their tenure, and answered strict reads from the old state until they heard of the recovery. That was so in 9 takes of 40. A write that they saved then would have been lost.

**Cause.** Tenure is a node's, and says only that its own disk isn't retired. A recovery knows only of the configs that the directory and the nodes in reach have. Besides, an owner took the recovered group's entry for proof that its own config was published, since both have the same `Born`.

**Fix.** A tenure that follows a start or a lapse is *new* until five minutes after the edge has read the root. Meanwhile, calls to a group with an unpublished config wait for its publication, if a node that it has left was ever given up, or if the edge lacks the catalog that it was shown with its tenure. A publication that meets a later generation deletes the voter. One that comes first makes the recovery fail, since that replaces only the entry that it examined.

**What was considered.** To hold every unpublished config would add the directory's round trip to each move. To have the directory vet a group isn't enough: a recovery may land just after the answer. If a tenure stayed new, every move away from a node whose disk was once replaced would wait, for ever, because a header names the nodes that it has left and not their disks.

**What it costs.** While a tenure is new, such a move or repair holds the group's calls until the directory has heard of it. Settled groups never wait. No format changes.

**What it rests on.** An edge that has read the root reaches the directory within five minutes. That [has since been fixed](unpublished-move-outlasts-new-tenure.md).

**Tests.** The three stories that begin "a group moves behind a cut", and two mutants.
