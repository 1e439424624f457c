# The audit demanded service of a side that had just lost its majority

**Found by** the audit's part `far`, and traced by a reviewer (a model).

**How it showed.** Now and then a write got `no_quorum` on the side of a split that had most of its group's voters.

**Cause.** The audit notes the voters, and then reads through an entry on their side, so that it has a route. That read could move the group before the cut. The refusal came from a node that held a replica, and was not among the noted voters.
The audit allowed for a move only if the other side's single write succeeded within a second. In one record that write was a `spend` which the function had refused, so that side had a quorum.

**Fix.** That write is one that is never refused. If the voters have changed and neither write succeeds, every node on the other side tries. One side must still work, so a move that the cut leaves stuck would still fail the audit.

**Wrong guess.** That it was [majority-side-entry-gets-no-quorum](../serving/majority-side-entry-gets-no-quorum.md). It showed again after that fix.

**Test.** `go run ./audit --parts far --faults split,isolate --seconds 100 --seed 2` showed it in two runs of two, and not in one afterwards.

**Cost.** None.
