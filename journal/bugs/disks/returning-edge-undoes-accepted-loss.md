# An edge that returns after a loss was accepted makes the others give up their disks

**Found by** an independent tester (a model), trying to break the stop of folders that [go back together](most-volumes-go-back-unseen.md). It is open.

**How it shows.** Every folder is put back but that of one edge, which is out. The operator accepts the loss, and the cluster takes new writes. When the edge returns, the nodes that it had heard from set their disks aside. The root is lost, with the new writes. Earlier releases end the same way.

**Cause.** To accept the loss only deletes a file. The edge still has proof of later states of those disks.

**Done so far.** `status` no longer advises bringing a node back while the loss awaits acceptance. It, the log and the manual say that such a node must return empty. That is no fix.

**Not chosen.** Ignoring the edge's proof. Its catalog and replicas are of the history that was given up, under numbers that have been used again, so it would answer and vote wrongly. Removing every absent node at the acceptance would also lose the groups of nodes that were put back and are merely slow to start.

**Tried.** A node stored a record when it stopped its groups, and took that record without `WENT-BACK` for an acceptance. It then ignored the catalog version of a peer that had yet to vouch. If such a peer accused it, it retired that disk in memory and dropped its frames. The test still failed: an edge gave up its disk. A likely cause, not confirmed, is that a node which stops no group stores no record. It was left out.

**To try.** Store with the acceptance which runs were given up, and retire the disk of any peer that shows a count from them, before it is heard. That needs a new record and a new step at the root, and has not been built.

**Test.** `TestAnEdgeThatReturnsAfterALossWasAcceptedCostsNoOtherDisk` is expected to fail.
