# A node never used a seed that it hadn't met

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A regional joined while an edge was stopped. Then all addresses changed, and the newcomer was everyone's seed. The edge stayed cut off if it started before its seed, or if the seed had an address at which the edge had once met another node.

**Cause.** The node kept asking who was at the seed's address, but told only the transport. The node itself sends to the seeds that it was started with and to the members that it has stored, and the newcomer was neither.

**Fix.** The answer goes to the node, which puts it first among its seeds and probes it. The seed's frames then bring the new catalog, with all addresses.

**Test.** `TestASeedThatANodeHasNeverMetIsEnough`, both ways.

**Cost.** None.
