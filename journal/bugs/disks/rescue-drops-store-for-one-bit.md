# A rescue gave up a whole store for one bad bit

**Found by** an independent tester (a model), working on the rescue of stopped stores.

**How it showed.** With one bit flipped in a table of each store, `rescue` saved nothing. Nodes on the same stores served every group.

**Cause.** A node rebuilds bad blocks from their parity, and cuts out of replicas those that it can't. The rescue took the first damage as final.

**Fix.** It does both on its copy, before it reads. A replica that has lost keys so fails its checksum, and is passed over.

**Test.** `TestARescueReadsAStoreWithBadBlocks`.

**Cost.** Each store is read twice more in each pass.
