# A node that couldn't load a function kept its groups

**Found by** an independent tester (a model), working on disks and the operator's tools.

**How it showed.** An edge's disk was full, and a function was deployed. Every call to that edge's groups then timed out, through any entry, while `status` said that nothing was wrong.

**Cause.** The store writes its log in place, so the node ran on. The build in `cache/` failed, and the owner answered "not now" for ever. Nothing moved the groups, and the status had no field for a failed load.

**Fix.** An owner whose last load of a group's code has failed hands that group to another voter, at its next call, timer or message. A voter takes a group only once it has the code, so a group can't bounce, and one that refuses is passed over for the next.
The status lists each such function with its cause, which makes the cluster unhealthy. The node tries again by itself, at least every half minute.

Exiting at a full `cache/` was rejected. One large deploy could then stop every node at once, the regionals that a rollback needs among them. It would also cover only one cause.

The first version asked a candidate in mid-bid whether it was changing seats, which only an owner can say. The simulator's seeds, in which loads fail by chance, showed the panic.

**Tests.** The simulator's stories "the owner can't load a deploy", its causal twin, and "neither the owner nor its successor can load a deploy". `TestANodesOwnTroubleIsBlamedOnIt`.

**Cost.** The first call waits for a handoff, and 3 s more for each voter that can't load the code either. Groups whose voters all fail stay out, and `status` says why.
