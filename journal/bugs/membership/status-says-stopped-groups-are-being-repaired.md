# `status` said that stopped groups were being repaired

**Found by** an independent tester (a model), replacing disks beside outages.

**How it showed.** A group had one voter out and one wiped, so it was stopped. `status` said "they are being repaired", and an operator would have waited for nothing. For a drain that was stuck it advised adding a node, which would not have helped.

**Cause.** Each of the two problems had one remedy, whatever else was wrong.

**Fix.** While any node is out, both remedies name it, and say that groups may be waiting for it. The drain that the tester saw was stuck on [a deleted group](../disks/deleted-group-in-full-feed-goes-unrepaired.md), and that now moves.

**What it doesn't do.** Nodes report only how many groups are under strength, so `status` can't say how many of them are stopped.

**Test.** `TestAdviceOnRepairsNamesTheNodesThatTheyMayWaitFor`.
