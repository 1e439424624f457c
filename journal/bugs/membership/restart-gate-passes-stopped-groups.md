# The gate of a rolling restart passed while the restarted node's groups were stopped

**Found by** an independent tester (a model), working on changes of nodes.

**How it showed.** One edge went out while another's machine booted. `status --wait --restarted` exited 0, though all 20 groups that they shared got `no_quorum`.

**Cause.** The gate left absent edges out of all that the other nodes await.

**Fix.** A node's status has `stopped_by`: the unexcused peers that its replicas still name. The gate doesn't overlook an edge that stops a node of the restarted domain, even with `--was-out`.

**Not chosen.** Failing on any unexcused peer. A regional has met hundreds of edges, and any that was out would hold the rollout, though no group named it.

**Tests.** `TestTheGateBearsOnlyWithAFewEdgesOfOtherDomains`, and the story "a node that has booted names an absent peer only while its replicas do".

**Cost.** While it is so stopped, a node reads its voters' records every 3 s. A rollout with boots waits until an edge that has just gone out is back, removed or repaired around.
