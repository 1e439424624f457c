# A group that was lost amid a move held up `status --wait` and drains

**Found by** an independent tester (a model), working on the core. It was a gap in [an earlier fix](lost-group-blocks-status-wait-and-remove.md).

**How it showed.** Two edges are lost for good while groups are moving to them. Some groups never answer again, but `status` said that they were being repaired, and didn't name them as lost. `status --wait` failed, and a drain of a node with one of their seats never ended. Of 22 silent groups, 19 were named.

**Cause.** Their seats hold a joint or new config that has lost its majority, and that was never published. The directory's older entry still has a quorum. So each seat took itself to be out of date, and the search of the directory, which alone named lost groups, saw nothing wrong.

**Fix.** A node in doubt asks the surviving voters of the directory's config for their stamps and configs, and then the voters of those (`node/stranded.go`). No voter promises to a seat that is behind it.
So the group is lost if all have answered, and no seat has a quorum, in its own config, of voters that survive and aren't ahead of it. Nodes name the groups that they find so. No vote rests on the finding.

A node asks if its own config has no quorum, or if a repair has stalled and the group doesn't answer, since a voter may have missed the move.

**Wrong guess.** A seat counted itself a remnant if its config had no quorum and a higher number than the directory's. But a joint config may have reached only the owner, and then the other old voters carry on without it.

**Tests.** `TestAGroupThatIsLostAmidAMoveHoldsNothingUp`, which was expected to fail, and `…HoldsUpNoVoterThatMissedIt`. The two `TestAGroupIsNotLost…` guard against a false finding. It was checked in the simulator only.

**What it doesn't do.** The group stays lost, unless its old voters can [take the move back](../disks/move-to-dying-edges-loses-group.md). While one of them is out, it counts as being repaired.

**Cost.** A question to each voter, for a seat or a causal stream that is in doubt. A stalled repair also asks the directory once more for each silent group. No call waits for either.
