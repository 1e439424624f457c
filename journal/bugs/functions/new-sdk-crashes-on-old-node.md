# A Go function built with this release can crash on a node of the fourth

**Found by** an independent tester (a model), working on the SDKs. The fourth release's own SDK didn't show it.

**How it shows.** A function decodes JSON that ends in an empty map, and collects very often. On an old node, 118 of 120 calls got 422. None did on a new node, and no answer was wrong.

**Cause,** from reading. The old node has [empty-map-misleads-collector](empty-map-misleads-collector.md), which was fixed only in the host. The SDK now allocates just as many spares as are needed, so the old node's stray pointer leaves their array.

**Closed with no change.** The fault is in the fourth release's nodes, and the fifth has mended it. The present release runs only beside the fifth, so no cluster that it supports has such a node. Its script, which built the fourth release, is gone.
