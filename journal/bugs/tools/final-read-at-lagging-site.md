# A final read at a lagging site looked like a loss

**Found by** an independent tester (a model), once, at 6e325a11.

**How it showed.** After a restore and many faults, a causal group with local writes seemed to end without writes that a reader had seen.

**Cause,** by the tester's account. Its checker took a read with no session, at a site that lagged, for the group's final state. It mended that, and the seed then held. Eight later tries didn't repeat the loss.

**Review,** by a developer (a model) who wrote neither. That checker, its mend and the run's record were not kept, so only the account could be judged. It is sound: such a read may lack any write until 30 s after the last fault has healed.
We can't tell how long after the healing that read came. And one more run of a seed says little, since a seed doesn't fix the timing. So we looked for the loss itself:

| check | result |
| --- | --- |
| Another tester's checker, on real processes with a restore. We read it: it takes the final state from an export, demands each write that was acknowledged or shown unless a restore or a lost disk excuses it, and then that every node agrees | No such loss in the runs that were reported |
| 100 simulated takes of a restore, and then puts amid cuts, crashes and moves. Every node reads with no session as the faults end | In 88, some node lacks a write that was acknowledged or shown |
| The same takes, 30 s later | No node lacks any |

**Fix.** None in the product.

**Test.** The story "a restored group takes local writes amid faults, and every node ends with all that was shown". It restores one group, before the faults begin.
