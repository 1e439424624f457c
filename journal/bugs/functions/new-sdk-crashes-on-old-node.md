# A Go function built with this release can crash on a node of the fourth

**Open. Found by** an independent tester (a model), working on the SDKs. The fourth release's own SDK didn't show it.

**How it shows.** A function decodes JSON that ends in an empty map, and collects very often. On an old node, 118 of 120 calls got 422. None did on a new node, and no answer was wrong.

**Cause,** from reading. The old node has [empty-map-misleads-collector](empty-map-misleads-collector.md), which was fixed only in the host. The SDK now allocates just as many spares as are needed, so the old node's stray pointer leaves their array.

**Not fixed.** No fix has been tried. The SDK could allocate one spare more, which would double the values that it keeps apart. The upgrade's steps avoid the bug: nodes first, then functions.

**Test.** `known-issues/new-sdk-crashes-on-old-node` is expected to fail.
