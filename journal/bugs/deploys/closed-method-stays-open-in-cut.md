# A deploy claimed to have closed a method that cut-off edges still served

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Two edges, a strict group's majority, were cut off. A deploy closed a method to players, and exited 0 without a word. A player then called it there, and the write stayed.

**Cause.** A deploy waits only for the nodes in reach, and a node trusted its catalog however old.

**Fix.** The answer to a deploy or a rollback that narrows access names the nodes that haven't confirmed it. The command warns of them, and [fails if they are most of the edges](narrowing-deploy-fails-beside-outage.md). The deploy holds elsewhere either way. And a node that has reached neither the root nor most edges [for a day](../../decisions/deploys/leases-on-the-catalog.md) lets no player in.

**What remains.** Until then the method stays open on the far side of a cut. A node there can't tell a cut with such a deploy from one without, so it could only refuse players in every cut. The same goes for a ban, and for closing the game. How long it goes on is a choice: [five minutes in strict and bounded groups](../security/ban-misses-cut-off-node.md), and the day in causal ones, whose purpose is to serve in a cut.

**Test.** `TestADeployThatNarrowsAccessNamesTheNodesThatItMisses` on real nodes, and the simulator's story "edges are cut off for over a day from a deploy that shuts players out". Both failed without the fix. `TestAMethodThatADeployClosesIsClosedInACut` is expected to fail.

**Cost.** Beside an outage, such a deploy takes 2 s longer.
