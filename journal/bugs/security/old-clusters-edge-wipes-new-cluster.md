# An edge from an earlier cluster wiped a new one

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** An edge joined a new cluster whose nodes had the old names, and kept its `store/`. All three regionals set their sound stores aside within a second.

**Cause.** A store didn't record its cluster. What the edge remembered of the old regionals' runs exposed their namesakes' disks as old.

**Fix.** A store records the fingerprint of its cluster's root certificate, and the node refuses to start on another's. An earlier release's store is taken only beside the credentials that it had run with.

**Test.** `TestAStoreStaysInItsCluster`.

**Cost.** A node whose credentials are deleted before its first start under this release must rejoin empty.
