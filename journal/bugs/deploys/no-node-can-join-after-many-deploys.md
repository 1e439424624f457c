# No node could join after many deploys

**Found by** an independent tester (a model), working on limits.

**How it showed.** After 3,280 deploys of large manifests, a node with a new disk stayed "starting" for good, and no log named a cause.

**Cause.** The root and each peer answered a node that was behind with all that it lacked, in one message. Past 32 MiB the network dropped the frame in silence.

**Fix.** The catalog travels in pages of 2 MiB, in the order of versions. A frame that is over the limit is logged.

The first plan was to apply each page as it came. That is wrong: a page lacks the entries that later ones have replaced, so the node would have claimed a version whose members or credentials it didn't have. It keeps the pages until it has reached the highest head that any was cut from. A read of the root ends only then.

**Test.** `TestANodeJoinsACatalogThatIsLargerThanAFrame`, which also watches for a catalog that is used in part.

**Cost.** The root sorts its entries for each page. Every node still keeps [a part of every version](../memory/old-manifests-stay-in-memory.md) in memory.
