# An edge that returns after a loss was accepted makes the others give up their disks

**Found by** an independent tester (a model), trying to break the stop of folders that [go back together](most-volumes-go-back-unseen.md). It is fixed.

**How it shows.** Every folder is put back but that of one edge, which is out. The operator accepts the loss, and the cluster takes new writes. When the edge returns, the nodes that it had heard from set their disks aside. The root is lost, with the new writes. Earlier releases end the same way.

**Cause.** To accept the loss only deletes a file. The edge still has proof of later states of those disks.

**Fix.** `tagalong accept-loss` writes one new stamp into each folder's credentials, and the stamp is part of the protocol's name in the TLS handshake. So the two histories exchange no frame, and an earlier release, which has no stamp, is refused too. The note that a folder went back is now in its credentials as well, so deleting the file accepts nothing.
The operator chooses the stamp, since the folders are on many machines and their nodes are stopped. The price is that a node which was put back, but missed the command, waits until it is stamped.

**Not chosen.** Ignoring the edge's proof. Its catalog and replicas are of the history that was given up, under numbers that have been used again, so it would answer and vote wrongly. Removing every absent node at the acceptance would also lose the groups of nodes that were put back and are merely slow to start.

**Tried.** A node stored a record when it stopped its groups, and took that record without `WENT-BACK` for an acceptance. It then ignored the catalog version of a peer that had yet to vouch. If such a peer accused it, it retired that disk in memory and dropped its frames. The test still failed: an edge gave up its disk. A likely cause, not confirmed, is that a node which stops no group stores no record. It was left out.

**Tests.** `TestANodeThatMissedAnAcceptedLossIsRefusedUntilItIsEmpty`, on real connections; the story "an edge returns after all other folders were put back, and the loss was accepted"; and a tenth of the seeds with recoveries.
