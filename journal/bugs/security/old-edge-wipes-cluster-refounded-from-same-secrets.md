# An old edge wiped a cluster that was founded from the same secrets

**Found by** an independent tester (a model), working on the operator's commands.

**How it showed.** After the loss of the root, a new cluster was founded with the old secrets and names, and restored. One old edge came back, and all three regionals set their stores aside.

**Cause.** [A cluster was known by its authority](old-clusters-edge-wipes-new-cluster.md), which comes from the secrets. What the edge remembered of the old regionals exposed their namesakes' disks as old.

**Fix.** `found` draws a random name for the founding. Every certificate carries it, and every store records it. Nodes refuse a peer or a store with another.

**What wouldn't work.** A new authority at each founding would end the join tokens that nodes already have. Ending older certificates by their serials would rest on clocks, and miss an old store under new credentials.

**Test.** `TestAClusterThatIsFoundedFromTheSameSecretsIsAnother`.

**Cost.** `up` makes its nodes' certificates on each machine, and needed [a fix of its own](old-edge-wipes-refounded-test-city.md).
